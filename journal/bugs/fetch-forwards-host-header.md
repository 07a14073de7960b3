# `fetch` forwards the `Host` of an incoming request

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** A proxying Worker sent the visitor's `Host` to the origin, so the visitor chose the virtual host.
- **Cause:** Only the framing headers were removed.
- **Fix:** `fetch` removes `Host` and the hop-by-hop headers that workerd removes.
- **Test:** `replaceConnectionHeaders` in `web-apis.test.ts`
