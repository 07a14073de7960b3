# The timers of old code outlive a deploy

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** An interval kept committing writes for minutes after the deploy, as long as no event reached its entity.
- **Cause:** Only a new event ended an outdated instance that had a timer.
- **Fix:** The check of each second ends it: at once if it has only timers, and otherwise after `host.deploy_drain_timeout_ms`.
- **Test:** `deploy_ends_the_timers_of_an_entity_that_gets_no_event`.
- **Cost:** That timeout now also ends a call or a stream for which nothing is waiting.
