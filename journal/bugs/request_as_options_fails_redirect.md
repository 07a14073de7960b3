# A request that was passed as options failed at a redirect

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** `fetch(url, request)` with a string body threw at a 302, after the server had processed the POST.
- **Cause:** The constructor read `request.body`, and so took the buffered body for a stream.
- **Fix:** The body keeps its kind if the options are a `Request`.
- **Test:** `redirectUploads` in tests/applications/programs/web-apis/fetch.ts.
