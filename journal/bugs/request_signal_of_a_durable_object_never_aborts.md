# An entity's `request.signal` never aborted

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A long poll kept waiting after its caller had aborted.
- **Cause:** `stub.fetch` did not carry the signal.
- **Fix:** The call carries the handle of a stream that ends with the abort. Cancelling the response's stream aborts the signal too.
- **Test:** `tests/applications/worker-streams.test.ts`: "a disconnect before the response aborts the signal of listening-poll".
