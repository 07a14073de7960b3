# Cancelling one branch of a teed body hangs

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** Leaving a loop over `response.clone().body` waited until the original had been read.
- **Cause:** In the Streams Standard, both branches share one cancellation promise.
- **Fix:** As on workerd, the first cancellation completes at once, and the second cancels the source.
- **Test:** `cancelBranches` in `web-apis.test.ts`
