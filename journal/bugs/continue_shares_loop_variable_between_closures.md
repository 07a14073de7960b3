# `continue` shared a loop variable between closures

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** Closures from different iterations of `for (let ...)` saw one value.
- **Cause:** `continue` jumped past the instruction that closes the iteration's bindings.
- **Fix:** Patch 41 closes them on that path too.
- **Test:** `continue_begins_a_new_binding` in crates/javascript/tests/javascript/language.rs; the case `continue_shares_loop_variable_between_closures`.
