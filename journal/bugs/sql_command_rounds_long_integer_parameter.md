# `pindb sql` rounded a long integer

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** A parameter of 20 digits was stored as a real.
- **Cause:** `serde_json::Value` turns such an integer into an f64.
- **Fix:** Integers are parsed as i64 or refused. Booleans are accepted, as in the API.
- **Test:** `an_integer_parameter_is_exact_or_refused`; the case `sql_command_rounds_long_integer_parameter`.
