# A key that serde_json reserves fails a SQL request

- **Found by:** the model that fixed the same key in the change feed.
- **Symptom:** A parameter named `$serde_json::private::RawValue` gets 400, as in 0.3.0.
- **Cause:** serde_json's `RawValue` refuses that key.
- **Fix:** Open; none was attempted, for lack of time.
- **Test:** the case `reserved_json_key_fails_sql_request`, which is expected to fail.
