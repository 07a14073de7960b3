# Visitors' WebSocket messages took the memory of large calls

- **Found by:** a model that tested the public listener and had not written it.
- **Symptom:** Beside 26 incomplete messages, calls with a token and 300 KB of arguments got 429.
- **Cause:** The reader of messages applied the limit of token holders to every socket, and so did unsent output.
- **Fix:** A public socket's messages are charged like public bodies. An owner does not know who reads a socket, so any backlog of over 16 KiB leaves the same
  eighth free.
- **Cost:** A socket with a backlog is closed from five eighths of the request share on, instead of three quarters.
- **Test:** `a_public_message_leaves_space_for_large_calls` in crates/api/src/web_socket_codec/tests.rs, and `socket_backlogs_leave_space_for_large_calls` in
  crates/flow-control.
