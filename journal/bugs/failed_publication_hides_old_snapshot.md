# A short outage of the object store delayed a relay's progress by a minute

- **Found by:** a model that tested earlier fixes and had not written them.
- **Symptom:** After 4 s of errors, a 107 s old snapshot of a busy relay voted as intact. As the third relay loss, it dropped an acknowledged write.
- **Cause:** The [publisher](relay_snapshot_loses_write.md) slept for 60 s after every attempt, even one that had failed, or that an outage had
  delayed until its count was stale.
- **Fix:** A failed publication is repeated after 1 s with the current count, and the interval starts when the count is read. During an
  outage, that costs up to one attempt per second and relay.
- **Test:** `current_progress_is_published_when_an_outage_ends` in crates/replication.
