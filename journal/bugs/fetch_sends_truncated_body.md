# `fetch` cut its body to the application's Content-Length

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** The server received a part of the body, and no error was thrown.
- **Cause:** The header was passed to the HTTP client, which sends no more than it states.
- **Fix:** Content-Length is always computed from the body.
- **Test:** `content_length_is_that_of_the_body` in crates/javascript/tests/javascript/fetch.rs; the case `fetch_sends_truncated_body`.
