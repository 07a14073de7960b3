# The object spread of a string is empty

- **Found by:** a model that tested the JavaScript toolchain and had not written it.
- **Symptom:** `{ ..."ab" }` was `{}`.
- **Cause:** QuickJS copied no property of a primitive.
- **Fix:** `50-string-spread.patch` converts a string to an object first.
- **Test:** `spread_copies_the_characters_of_a_string`
