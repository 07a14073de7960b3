# A WebSocket ping waited for the message handler

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** While an `Entity`'s `webSocketMessage` awaited, the client's pings got no pong, so its keepalive could close a healthy socket.
- **Cause:** The socket was not read until the handler had finished.
- **Fix:** Control frames are read meanwhile. The next message's payload is still not, so a ping that follows it waits.
- **Test:** `ping_is_answered_while_a_message_handler_waits`.
