# A valid call failed for good because the node had not read its body

- **Found by:** a model that overloaded eight hosts and had not written the HTTP server.
- **Symptom:** 10,000 requests got 400 `bad_request`, and 66 valid holds were not retried.
- **Cause:** This was read, not traced: `http.read_timeout_ms` passed for a body that lay in a socket which the node did not read, and the error blamed the client.
- **Fix:** The error is 429 `overloaded` with `not_applied`.
- **Test:** `connections_that_stall_are_closed` in tests/end_to_end/http_api.rs.
