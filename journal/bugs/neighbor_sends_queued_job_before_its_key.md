# Another entity sent a queued job before its call's key was stored

- **Found by:** a model that tested idempotency keys and had not written them.
- **Symptom:** A keyed call waited in a module-level queue, another entity's turn sent its payment, and the retry after a failover paid again.
- **Cause:** The request passed only the output gate of the entity that ran it.
- **Fix:** A request of a function whose [author](../function-authors.md) is a waiting call of another entity first makes that call's key durable, or fails.
- **Test:** `job_that_a_neighbor_has_run_is_not_repeated_after_a_failover`
- **Cost:** One more commit and round trip for such a job. Each keyed call that outlives its first turn is entered in a map of the host.
