# A complete download of a fixed length cancelled its source

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** `pipeTo` rejected and `flush` never ran, although the client had every byte.
- **Cause:** hyper drops a body after `Content-Length` bytes, and the pump took that for a disconnect.
- **Fix:** After the last byte, the pump ignores its receiver and reads the source's end, which in the Worker is background work.
- **Test:** `tests/applications/worker-streams.test.ts`: "/forward/ROOM/fixed is complete with its last byte, and its source ends".
