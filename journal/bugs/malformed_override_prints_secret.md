# A malformed `--set` printed a secret

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** `--set security.cluster_secret:VALUE` failed with a message that held the value.
- **Cause:** The error quoted the whole argument if it had no `=`.
- **Fix:** The key is split off by its own characters, or by the name of a secret setting, and only the key is quoted.
- **Test:** `a_malformed_override_is_quoted_only_up_to_its_key`; the case `malformed_override_prints_secret`.
