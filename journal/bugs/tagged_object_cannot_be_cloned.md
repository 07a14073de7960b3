# An object with `Symbol.toStringTag` could not be cloned

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Storing or sending an instance of such an application class threw `DataCloneError`.
- **Cause:** The tag was what marked built-in objects with private state.
- **Fix:** Those are now recognized by their engine class or by `markPlatformObject`.
- **Test:** `tagged_object_is_cloned_unless_it_has_hidden_state` in crates/javascript/tests/javascript/language.rs.
