# An error response to HEAD had a body over HTTP/2

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** Clients reported a protocol error instead of the status.
- **Cause:** hyper omits that body only in HTTP/1.
- **Fix:** `create_error_response` omits it.
- **Test:** `tests/applications/worker-streams.test.ts`: "the error response to a HEAD request has no body over HTTP/2".
