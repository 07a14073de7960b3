# A redirect drops a streamed upload

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** At 301 or 302, a POST became a GET without its body and resolved with 200. A PUT resolved with the redirect.
- **Cause:** Only the final status was checked, for 307 and 308.
- **Fix:** The redirect policy refuses to drop a stream's bytes except at 303, also if the host has buffered them. A redirect with a `Location` that was not followed fails.
- **Test:** `redirectUploads` in `web-apis.test.ts`
