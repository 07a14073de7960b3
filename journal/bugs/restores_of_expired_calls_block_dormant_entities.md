# Restores for expired calls blocked new calls

- **Found by:** a model that tested dormant entities and had not written it.
- **Symptom:** After 6,000 calls had expired on a slow store, an idle host still answered first calls with 504.
- **Cause:** The queue of restores had no bound, and restored entities for which nothing waited.
- **Fix:** A [restore](../restore-queue.md) is dropped at the head of the queue if its requests are abandoned, or would expire during it. The latter get 429.
- **Test:** `restores_of_expired_calls_are_dropped` and `an_overload_of_first_calls_keeps_the_rate_of_successes` in crates/runtime/tests/runtime/restore_queue.rs.
