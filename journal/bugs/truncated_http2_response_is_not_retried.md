# A truncated response was not retried

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** A response that was cut behind HAProxy gave the permanent error `invalid_response`.
- **Cause:** The Python and TypeScript clients ignored Content-Length.
- **Fix:** A body of another length is a connection failure.
- **Test:** `a truncated response is retried` in both clients; the case `truncated_http2_response_is_not_retried`.
