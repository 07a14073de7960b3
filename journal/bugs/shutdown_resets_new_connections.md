# A shutdown broke new connections

- **Found by:** a model that tested shutdowns and had not written them.
- **Symptom:** In four shutdowns with 24 clients, 9 requests on new connections got a reset or no response.
- **Cause:** Closing the listener reset the connections in its backlog, and an accepted connection was closed before its first request was read.
- **Fix:** The node accepts the backlog before it closes the listener, and waits for a connection's first request until the connection is 2 s old.
  The same run then lost none. The kernel can still complete a connection between the last accept and the close. That was not reproduced in 27
  shutdowns with 16 clients that opened connections continuously.
- **Cost:** A new connection that sends nothing delays the exit by up to 2 s.
- **Test:** `a_shutdown_answers_the_first_request_of_a_new_connection`.
