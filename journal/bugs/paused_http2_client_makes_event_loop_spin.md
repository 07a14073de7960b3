# An HTTP/2 client that paused its reads made an event loop spin

- **Found by:** a model that tested the server under load and had not written it.
- **Symptom:** A node used a whole core without traffic, until a client with 12 MB of unread responses read them or was disconnected.
- **Cause:** h2 reads nothing while it cannot buffer a ping or another control frame. The connection took the unread input for a missed wake-up, and polled itself again.
- **Fix:** If h2 has not tried to read and the socket is full, the connection waits until the socket is writable.
- **Test:** `a_connection_that_can_be_neither_read_nor_written_uses_no_cpu_time` in tests/end_to_end/overload.rs.
