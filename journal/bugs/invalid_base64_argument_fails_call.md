# An argument with an invalid `$base64` failed its call

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** `{"$base64": "!"}` gave 422, although the manual says that it stays an object.
- **Cause:** `reviveValue` decoded every such object.
- **Fix:** It keeps an object whose value is no valid Base64 text.
- **Test:** `only_an_object_whose_single_key_is_base64_is_a_blob` in crates/javascript/tests/javascript/values.rs.
