# A disconnect aborted the request that an entity forwarded

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** An entity stored a request and passed a clone to a second entity. If the client left meanwhile, the second `stub.fetch` threw, and the entities differed.
- **Cause:** The fix that gave an entity's request a signal let copies of the request send it too.
- **Fix:** As on workerd, `fetch` and `stub.fetch` ignore the signal of an entity's request, also as an explicit option.
- **Test:** `tests/applications/worker-streams.test.ts`: "an entity's signal aborts only the subrequests that derive a signal from it".
