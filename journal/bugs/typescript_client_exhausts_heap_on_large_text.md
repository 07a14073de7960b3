# A large response exhausted the heap of Node.js

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** A text of 20 MB beside a long number aborted the process.
- **Cause:** lossless-json builds a string one character at a time.
- **Fix:** Long integers are tagged in the text, and `JSON.parse` decodes it. Blobs are decoded in chunks.
- **Test:** `a large text or blob is decoded in a small heap`; the case `typescript_client_exhausts_heap_on_large_text`.
