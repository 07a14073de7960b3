# `Readable.fromWeb` and `pipeline` ignore an abort during a read

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** `destroy()` or an abort had no effect until the source yielded another chunk.
- **Cause:** Both iterated over the source, and an iterator's `return` waits for the pending `next`.
- **Fix:** The adapter holds a reader and cancels it. `pipeline` puts the adapter between a web source and a stream.
- **Test:** `observeStreamAdapters` in `node-apis.test.ts`
