# The environment could not set a key of a nested section

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** `PINDB_RELAY__PROTOCOL__MAX_UNSYNCED_MIB` was refused as an unknown key.
- **Cause:** Only the first `__` of the name became a dot.
- **Fix:** Each one does.
- **Test:** `environment_variables_set_keys_of_nested_sections`.
