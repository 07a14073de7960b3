# `formData()` misreads `Content-Disposition`

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** A file with a Latin-1 name became damaged text, backslashes doubled, and a name with `;filename=` made a file.
- **Cause:** multer searches the header without regard to quotes, and requires UTF-8.
- **Fix:** multer only splits the parts. One parser reads the parameters of `Content-Disposition` and `Content-Type`. A `Blob` without a file name gets that of its field, as on workerd.
- **Test:** `parseDispositions` in `web-apis.test.ts`
