# `scheduler.wait` leaked a listener for each wait

- **Found by:** a model that tested pindb and had not written it.
- **Symptom:** The heap of an instance that waited in a loop with one signal grew without a bound.
- **Cause:** The `abort` listener was never removed.
- **Fix:** It is removed with its timer.
- **Test:** `a_finished_wait_leaves_no_listener_on_its_signal` in crates/javascript/tests/javascript/fetch.rs.
