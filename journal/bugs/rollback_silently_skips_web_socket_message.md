# A rollback silently skipped a WebSocket message

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** Another call's rollback ended a waiting handler before its first write. The socket stayed open, and later messages ran.
- **Cause:** [An earlier fix](rollback_closes_socket_of_other_handler.md) only logged the end of a handler with the outcome `unknown`, which any other call's commit causes.
- **Fix:** The socket closes, unless the handler has sent a frame to it. A handler that has run in the rolled-back turn without an effect also starts again.
- **Test:** `delivery_fails_if_a_rollback_ends_a_socket_handler_that_cannot_restart`
- **Cost:** One lookup for each sent frame, not measured.
