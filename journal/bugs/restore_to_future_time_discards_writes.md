# A restore to a future time discarded writes

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A restore to a local time with the suffix Z succeeded, and discarded the writes that were acknowledged while it ran.
- **Cause:** The time selected the last archived commit, although later commits could still precede it.
- **Fix:** A restore archives the log only after the time has passed. It waits up to 1 s, for a client's clock that is ahead, and refuses a
  later time. A fork replaces nothing, and accepts any time.
- **Test:** `a_restore_to_a_future_time_discards_no_write`, in tests/data_tools.rs.
