# `node:zlib` ignores its options

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** `flush`, `finishFlush`, `windowBits` and `info` had no effect.
- **Cause:** Only `dictionary` was read.
- **Fix:** Those, `level` and `chunkSize` take effect. `memLevel` and `strategy` stay ignored, since flate2 has neither.
- **Test:** `observeZlibOptions` in `node-apis.test.ts`
