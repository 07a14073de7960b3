# `pipeline` truncated a web stream at `null`

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** It resolved after dropping all chunks from the first `null` on, and left the source locked.
- **Cause:** The source was wrapped in a `Readable`, which `push(null)` ends.
- **Fix:** Only a source before a Node.js stream is wrapped. There `null` is an error, and the end releases the lock.
- **Test:** `nullChunks` in tests/applications/node-programs/apis/streams.ts.
- **Cost:** Between two web streams, an abort is noticed only at the next chunk, as in 0.5.0.
