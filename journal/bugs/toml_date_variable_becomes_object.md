# A TOML date under `[vars]` became an object

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** `env.NAME` was an object of the TOML parser, and `inf` became null.
- **Cause:** TOML was deserialized directly into JSON values.
- **Fix:** A date or time becomes its text. A non-finite number is refused, with its key. A first version also refused integers beyond 2^53, which do arrive exactly.
- **Test:** `a_variable_keeps_its_value_or_is_refused`; the case `toml_date_variable_becomes_object`.
