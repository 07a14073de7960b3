# An upload that was read after the response never ended

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A read in `waitUntil` hung, and failed when the client closed its HTTP/1.1 connection.
- **Cause:** hyper reports no end after a body's last frame if the response is already complete.
- **Fix:** `DrainingBody` ends with the last byte of its length, or with the trailers.
- **Test:** `tests/applications/worker-streams.test.ts`: "a body stays readable after the response on a connection that stays open".
