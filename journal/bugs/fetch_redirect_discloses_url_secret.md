# `fetch` sent a request's URL to the target of a redirect

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** A secret in the query reached another host in `Referer`.
- **Cause:** reqwest's `referer` option is on by default.
- **Fix:** The option is off.
- **Test:** `redirect_does_not_disclose_the_first_url` in crates/javascript/tests/javascript/fetch.rs; the case `fetch_redirect_discloses_url_secret`.
