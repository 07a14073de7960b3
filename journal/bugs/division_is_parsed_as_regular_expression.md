# A valid division did not compile

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** A `/` in brackets after a template or a property named like a keyword gave a syntax error.
- **Cause:** The engine's look-ahead took it for the start of a regular expression.
- **Fix:** Patch 43 tracks the preceding token.
- **Test:** `division_in_brackets_is_not_a_regular_expression` in crates/javascript/tests/javascript/language.rs; the case `division_is_parsed_as_regular_expression`.
