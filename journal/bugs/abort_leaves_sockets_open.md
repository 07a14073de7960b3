# `ctx.abort()` left sockets open

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** After `ctx.abort()` or a failed `blockConcurrencyWhile` callback, a socket from `server.accept()` stayed open and got no messages.
- **Cause:** That of [reset_leaves_listener_socket_silent](reset_leaves_listener_socket_silent.md): a reset closed no socket.
- **Fix:** The same.
- **Test:** `socket_with_listeners_survives_a_restoration_and_closes_with_its_instance`.
