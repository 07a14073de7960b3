# `stub.fetch` dropped the caller's `Content-Length`

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** An entity's check of the declared size accepted any upload that had passed a `TransformStream`.
- **Cause:** The fix that added known lengths removed the header if the length was unknown.
- **Fix:** As on workerd, the caller's `Content-Length` or `Transfer-Encoding` stays. Without either, a body gets the one that applies.
- **Test:** `tests/applications/worker-streams.test.ts`: "lengths, string chunks and the body of a GET request are those of workerd".
