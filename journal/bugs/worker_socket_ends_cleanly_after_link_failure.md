# A broken link between nodes closed a WebSocket cleanly

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** The client got a close frame without a code after a lost message.
- **Cause:** The owner echoed 1006, which is sent as an empty close frame, or the code of the entity's close handler.
- **Fix:** No reply replaces a failure, and the Worker's node turns the owner's 1006 into 1012.
- **Test:** `a_broken_connection_never_ends_with_a_clean_close`.
