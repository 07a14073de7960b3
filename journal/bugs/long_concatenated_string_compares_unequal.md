# Equal strings were unequal under `==`

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** A long concatenated string differed from a flat one with the same characters.
- **Cause:** `js_eq_slow` required equal tags, and a rope has its own.
- **Fix:** Patch 40 compares the contents.
- **Test:** `concatenated_string_equals_flat_string` in crates/javascript/tests/javascript/language.rs; the case `long_concatenated_string_compares_unequal`.
