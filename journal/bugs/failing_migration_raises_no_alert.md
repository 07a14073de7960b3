# A migration that failed on every call raised no alert

- **Found by:** a model that read the alert rules and had not written them.
- **Symptom:** Every call to a class got 422 `migration_failed`, and no rule fired.
- **Cause:** `PindbRequestsFailing` counted only codes with a 5xx status.
- **Fix:** It also counts `migration_failed` and `schema_too_new`, which no caller can avoid either.
- **Test:** `the_alert_on_failing_requests_counts_failed_migrations` in src/reference_pages/metrics.rs.
