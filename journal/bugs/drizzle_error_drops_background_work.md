# A constraint violation dropped background work

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** A failed insert through Drizzle reset the instance, and an acknowledged call's `waitUntil` work was lost.
- **Cause:** Drizzle fills a cache in a field. Only an unanswered call kept an instance after such a change.
- **Fix:** All work other than an interval keeps the instance with its restored fields.
- **Costs:** Such work also [delays the recovery](rollback_restores_cause_of_failure.md) from a field that causes failures.
- **Test:** `failed_write_keeps_the_instance_of_background_work`.
