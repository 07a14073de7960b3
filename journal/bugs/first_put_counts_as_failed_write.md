# The first `put` counted as a failed write

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** A call ran its entity's first `kv.put`, changed a field and threw in a later turn. The instance was reset, which failed a waiting call.
- **Cause:** `put` and `delete` detect the missing table by catching an error, which `sql.exec` had recorded as a failed write.
- **Fix:** That error is not recorded.
- **Test:** `first_use_of_the_key_value_table_is_no_failed_write`.
