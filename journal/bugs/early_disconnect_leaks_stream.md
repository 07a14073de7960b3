# A disconnect before the headers leaks the entity's stream

- **Found by:** a model that tested the public listener and had not written it.
- **Symptom:** Each visitor who left during `stub.fetch` left a stream open for two minutes. At 10,000, the entity could start no operation.
- **Cause:** The abort rejected the fetch, so the reply's body was never imported, and only a reader can cancel it.
- **Fix:** An aborted `stub.fetch` awaits its reply as background work, and cancels the body. A reply whose caller's instance has ended still waits for its lease.
- **Test:** "an abort before the response's headers cancels the entity's stream" in `worker.test.ts`.
