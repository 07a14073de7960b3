# A complete upload with trailers was lost when its client closed

- **Found by:** a model that reviewed the previous fixes and had not written them.
- **Symptom:** After a 202, the client sent its trailers and closed or half-closed the connection. The Worker's read then sometimes failed with "connection closed before message completed", also in 0.5.0.
- **Cause:** hyper keeps the body's sender after the trailers, and fails the body when the connection ends. The read succeeded only if it ran between the two.
- **Fix:** An error after hyper has passed on the whole body is the body's end. A client that half-closes before the response still gets none, and its request may not run: the server cannot tell that from a close, which must abort `request.signal`.
- **Test:** `closed_connection_fails_only_an_incomplete_body`
