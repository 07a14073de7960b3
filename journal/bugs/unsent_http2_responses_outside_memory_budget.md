# Unsent HTTP/2 responses were outside the memory budget

- **Found by:** a model that read the memory budget's code.
- **Symptom:** A client that read nothing could make a node keep the state of 32,768 responses without a body, and the buffers of its connection. An out-of-memory kill was inferred, not observed.
- **Cause:** Only the bytes of bodies were charged.
- **Fix:** Each unsent chunk is charged 1 KiB for its stream. While the socket is full, a response without a body ends with an empty frame that holds this charge, and the connection's output buffer and
  TLS buffer are charged. Such a connection is no longer read once its requests could only be reset.
- **Test:** `unread_responses_without_a_body_are_charged` in tests/end_to_end/overload.rs, and the tests of crates/api/src/http_server/http2/session_stream.rs.
