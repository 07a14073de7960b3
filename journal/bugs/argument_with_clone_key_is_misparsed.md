# An argument with the key `$clone` was misread

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** A client's JSON object reached the method changed, or the call failed.
- **Cause:** A stub's arguments were recognized by a text prefix, also in a client's request.
- **Fix:** The prefix is no longer a form that a client's arguments can have.
- **Test:** `argument_with_clone_key_is_unchanged` in crates/javascript/tests/javascript/values.rs; the case `argument_with_clone_key_is_misparsed`.
