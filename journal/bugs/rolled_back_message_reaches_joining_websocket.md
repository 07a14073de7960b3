# Rolled-back messages reached a socket that was joining

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A socket whose `fetch` had not returned received messages of rolled-back turns and savepoints, and of read-only calls.
- **Cause:** Its messages waited in a JavaScript list outside the transaction.
- **Fix:** An undo log covers that list. The runtime checks and counts each such message when it is sent.
- **Test:** `change_of_a_socket_that_does_not_commit_has_no_effect`; the case `rolled_back_message_reaches_joining_websocket`.
