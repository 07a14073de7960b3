# A signal did not reach a forwarded body

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A download continued past its `AbortSignal.timeout()` once it was the body of another message.
- **Cause:** `transfer` and `send` removed the listener.
- **Fix:** `transfer` passes the signal on, and `send` wraps the source in one that the signal fails.
- **Test:** `tests/applications/worker-streams.test.ts`: "a request's signal fails its response's body after that has been forwarded".
