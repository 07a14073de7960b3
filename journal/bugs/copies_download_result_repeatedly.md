# Every copy of a long call downloaded its result

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A call of 10 s with a result of 9 MB timed out over a link of 8 Mbit/s. 0.3.0 passed.
- **Cause:** An earlier fix kept all copies running, and the owner answered each of them.
- **Fix:** Past 64 KiB, each part of a response cancels the attempts that have received less. Transient errors are smaller, so they
  cancel nothing.
- **Test:** `a_large_response_cancels_the_other_attempts`, in all three clients.
