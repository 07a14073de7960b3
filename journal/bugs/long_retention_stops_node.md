# A retention above 100 years kept a node from starting

- **Found by:** a model that read earlier fixes and had not written them.
- **Symptom:** A node refused an `archive.retention_seconds` that 0.3.0 accepted.
- **Cause:** The limit on durations also covered this one, for which a very large value means to keep all history.
- **Fix:** The setting has no maximum. Its arithmetic saturates.
- **Test:** `a_number_outside_its_range_is_refused`.
