# Throttled reads stopped the change feed

- **Found by:** a model that tested the fixes for slow object stores and had not written them.
- **Symptom:** While the store refused 40% of GETs with `SlowDown`, every page of the feed got 504.
- **Cause:** The fix of [the throttled cold start](throttled_cold_start_is_slow.md) paced all reads of a low CPU priority, down to one in 4 s. Those
  included the feed's, so no page finished within its timeout.
- **Fix:** The feed's reads keep their low CPU priority, but are not paced. They do not wait for a paced read that they share either.
- **Cost:** Consumers compete with claims and restores for the store's request limit, as in 0.3.0.
- **Test:** `the_feed_is_read_within_the_default_timeout_on_a_throttled_store`.
