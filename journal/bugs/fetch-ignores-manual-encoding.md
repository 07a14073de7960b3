# `fetch` ignores `encodeResponseBody`

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** With `"manual"`, a gzip response was decoded.
- **Cause:** `Request` did not read the option.
- **Fix:** The response keeps its bytes and its `Content-Encoding`.
- **Test:** `keepResponseEncoding` in `web-apis.test.ts`
