# Known lengths were not sent

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** `blob.stream()` and the branches of `tee()` were chunked, an entity's request had no `Content-Length`, and the header of a HEAD response was dropped or replaced with 0.
- **Cause:** Only `FixedLengthStream` recorded a length, and the listener kept the header only without a body.
- **Fix:** Those streams record their lengths, `serveStubFetch` sets the header, and the application's header of a HEAD response wins.
- **Test:** `tests/applications/worker-streams.test.ts`: "lengths, string chunks and the body of a GET request are those of workerd".
