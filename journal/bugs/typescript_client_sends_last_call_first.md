# A new TypeScript client sent its last call first

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Three calls before the routes had loaded ran in the order 2, 0, 1.
- **Cause:** An ended request was replaced in the list of requests by the last one, and waiting calls resumed in that list's order.
- **Fix:** They resume in the order of a serial number.
- **Test:** "a new client's calls with multibyte text leave in order, in bounded batches" in the conformance suite, for all three clients.
