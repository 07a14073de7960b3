# `fetch` stayed broken after a lack of file descriptors

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** Every `fetch` failed until the node restarted.
- **Cause:** The error from building the HTTP client, which could not read the CA certificates, was cached.
- **Fix:** Only a client that was built is kept.
- **Test:** `fetch_works_after_a_lack_of_file_descriptors` in crates/javascript/tests/javascript/fetch.rs; the case `fetch_stays_broken_after_file_limit`.
