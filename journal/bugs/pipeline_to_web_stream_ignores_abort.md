# `pipeline` between web streams ignores an abort

- **Found by:** a model that tested the Node.js APIs and had not written it.
- **Symptom:** The pipeline hung until its source yielded a chunk.
- **Cause:** Only a Node.js destination got the adapter that cancels a read.
- **Fix:** With a signal, any other destination gets the source through `pipeThrough` with that signal.
- **Test:** `observeStreamAdapters` in node-apis.test.ts.
