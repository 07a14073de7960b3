# A byte transform reads a chunk after `write` has returned

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** A producer that reused its buffer sent "CCC" instead of "ABC".
- **Cause:** `ByteTransformStream` copied a chunk when the queue reached it.
- **Fix:** It copies the chunk in the strategy's `size`, which runs inside `write`.
- **Test:** `reuseWrittenBuffer` in `web-apis.test.ts`
