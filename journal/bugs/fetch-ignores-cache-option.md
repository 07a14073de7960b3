# `fetch` ignores the option `cache`

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** With `cache: "no-store"`, a cache before the origin could answer.
- **Cause:** `Request` validated the option, and nothing read it.
- **Fix:** It adds `Cache-Control` and `Pragma`, unless the request has them.
- **Test:** `replaceConnectionHeaders` in `web-apis.test.ts`
