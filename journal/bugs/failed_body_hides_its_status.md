# A body that failed at once closed the connection without a status

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A string chunk in the Worker's response gave an HTTP/1.1 client no response.
- **Cause:** hyper discards its buffered head when the body fails.
- **Fix:** The listener yields before the error, so that hyper flushes.
- **Test:** `tests/applications/worker-streams.test.ts`: "a body that fails at once follows its status".
