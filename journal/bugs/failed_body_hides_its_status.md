# A body that failed at once closed the connection without a status

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A string chunk in the Worker's response gave an HTTP/1.1 client no response.
- **Cause:** The pump refused strings, which workerd encodes as UTF-8. hyper discards its buffered head when the body fails.
- **Fix:** The pump encodes strings, and the listener yields before an error, so that hyper flushes.
- **Test:** `tests/applications/worker-streams.test.ts`: "a body that fails at once follows its status".
