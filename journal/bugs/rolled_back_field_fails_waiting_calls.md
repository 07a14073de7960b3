# Hiding a rolled-back field fails waiting calls

- **Found by:** the model that fixed `rolled_back_field_stays_visible`.
- **Symptom:** After a call changed a field, wrote and threw, long polls got 503 (X3), and later calls waited.
- **Cause:** Later events must not read the field, so they cannot wake the calls of the old instance.
- **Fix:** Partial. A first turn that has only changed primitive values of public fields is undone, and the hash verifies that. Otherwise events wait only while the old instance can make progress.
- **Second fix:** [Snapshots](../field-snapshots.md) restore private fields, objects and closures too, also after a refused commit. The table is from before that.
- **Third fix:** A restoration restarts the timers that its turn has cleared, with their ids and due times. The case `irreversible_change_fails_waiting_calls` then passed, and `rollback_restarts_the_timers_that_its_turn_has_cleared` replaced it.
- **Still open:** The other irreversible changes, for which `irreversible_change_keeps_the_waiting_calls` is the expected failure.
- **Costs:** A busy turn that changes the hash copies the primitive fields; its time was not measured.
- **Test:** `rollback_of_a_first_turn_restores_primitive_fields_and_keeps_the_waiting_calls`, `random_fields.rs`, and the two tests of X3 that had been expected failures.

The delay of the next call, in one run each on a local cluster. "503" is the waiting call's status. Version 0.3.0 took at most 0.02 s and failed no call, but
always returned the rolled-back value.

| Other work | Before | After, `count++` | After, `list.push()` |
|---|---|---|---|
| Long poll with a timeout of 25 s | 5.4 s, 503 | 0.1 s | 0.01 s, 503 |
| Long poll that reads every 100 ms | 5.5 s, 503 | 0.1 s | 5.0 s, 503 |
| `fetch` with 7.5 s left | 7.5 s | 0.1 s | 7.5 s |
| Interval of 500 ms | 5.5 s | 0.1 s | 0.5 s |
| Interval of 60 s | 5.4 s | 0.1 s | 0.01 s |
