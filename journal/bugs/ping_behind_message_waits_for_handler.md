# A ping behind a second message waits for the handler

- **Found by:** the model that fixed `websocket_ping_waits_for_handler`.
- **Symptom:** The pong follows the reply of the first message's handler.
- **Cause:** For backpressure, the second message is not read until that handler has finished, and the ping follows it in the TCP stream.
- **Fix:** None was tried. Reading ahead needs a queue that is charged to the memory budget, and a ping behind a full queue would still wait.
- **Test:** The expected-failure case `ping_behind_message_waits_for_handler`.
