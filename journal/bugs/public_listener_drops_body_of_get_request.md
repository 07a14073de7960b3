# The public listener dropped the body of a GET request

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** `request.text()` returned an empty string beside a `Content-Length` of 11.
- **Cause:** The listener chose an empty body by the method.
- **Fix:** Only a handshake has none. A received request and its copies may have a body with any method, as on workerd.
- **Test:** `tests/applications/worker-streams.test.ts`: "lengths, string chunks and the body of a GET request are those of workerd".
