# A complete response of a fixed length was reset over HTTP/2

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** The client got RST_STREAM, sometimes without the last chunk.
- **Cause:** The invocation ended with the last byte and failed its open pipe, which hyper's HTTP/2 server still read.
- **Fix:** The pump ends the pipe together with the last byte.
- **Test:** `tests/applications/worker-streams.test.ts`: "/fixed/ROOM is complete with its last byte, and its source ends".
