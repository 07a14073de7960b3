# A reset can forget the key of a call with a queued function

- **Found by:** the models that fixed the outcomes of resets, by reading the code.
- **Symptom:** The function in a module-level queue and the call's retry both ran.
- **Cause:** While the log refuses commits, the key is only in the owner's memory. Separately, a heap over 8 MiB is not searched, and a reset with a retryable error then stores no key.
- **Fix:** None was attempted. The first needs a durable write while the log accepts none. Storing the key for the second would give `call_interrupted` to nearly every waiting call of such an isolate.
- **Test:** The case `reset_forgets_key_of_queued_call` and the test `reset_in_a_large_heap_stores_the_key`, which are expected to fail.
