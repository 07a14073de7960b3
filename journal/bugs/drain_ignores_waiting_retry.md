# A move did not wait for a call's retry

- **Found by:** a model that tested postponed moves and had not written them.
- **Symptom:** A keyed call's first request timed out after 2 s, and its retry had 60 s. A drain ended the call after 5 s, with one of its two writes.
- **Cause:** A call [postponed a move](planned_move_ends_long_call.md) only until the deadline of its first request.
- **Fix:** It does so until the last deadline of its waiting requests.
- **Test:** `a_retry_postpones_a_move_past_the_deadline_of_the_first_request`.
