# A zlib stream is not a buffering byte stream

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** An awaited `write` hung until the output was read, and `write` ignored its encoding.
- **Cause:** The stream was `Duplex.from` of a generator, in object mode.
- **Fix:** It is a `Transform` that pauses its codec while its readable buffer is full.
- **Test:** `observeZlibStreams` in `node-apis.test.ts`
