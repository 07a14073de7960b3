# A step's exception loses all fields beside an uncloneable one

- **Found by:** a model that tested durable methods and had not written them.
- **Symptom:** An HTTP client's error with a `Response` in one field reached the method without `status` and `code`.
- **Cause:** The fallback for an uncloneable exception copied only its name, message and stack.
- **Fix:** It omits only the uncloneable fields, with the function that entity calls use.
- **Test:** `an_exception_keeps_its_cloneable_fields_beside_an_uncloneable_one`
