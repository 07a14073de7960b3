# A TOML date under `[vars]` became an object

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** `env.NAME` was an object of the TOML parser, `inf` became null, and a large integer was rounded.
- **Cause:** TOML was deserialized directly into JSON values.
- **Fix:** A date or time becomes its text. A number that would change is refused, with its key.
- **Test:** `a_variable_keeps_its_value_or_is_refused`; the case `toml_date_variable_becomes_object`.
