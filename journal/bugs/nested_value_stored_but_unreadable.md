# A deeply nested value was stored but could not be read

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** `kv.put` succeeded, and every `kv.get` overflowed the stack.
- **Cause:** Decoding used more stack per level than encoding.
- **Fix:** builtins/clone.ts can decode every depth that it encodes.
- **Test:** `deepest_stored_value_is_readable` in crates/javascript/tests/javascript/values.rs; the case `nested_value_stored_but_unreadable`.
