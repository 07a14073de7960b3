# An `Upgrade` header on a download ended the entity's instance

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** One anonymous request filled the heap, and other clients' calls failed.
- **Cause:** A streamed answer to a handshake was buffered without a limit, as was a body under an idempotency key.
- **Fix:** From protocol 5, such an answer is exported like any body. What must still be buffered fails past an eighth of the heap.
- **Test:** `tests/applications/worker-streams.test.ts`: "a streamed answer to a handshake streams, and a disconnect cancels it" and the next two.
