# An optional move ended a long call

- **Found by:** a model that checked its record of clients' requests and had not written the code.
- **Symptom:** A call of 6 s that began while a rebalancing move waited for one of 0.9 s failed with `unknown`, and kept only its first write.
- **Cause:** The move examined only the work that was running at its start, and its drain could not be cancelled.
- **Fix:** That drain now holds the jobs that it would refuse, and is [cancelled](../move-deadline.md#a-cancellable-drain) if such work lasts 1 s or is running at the close.
- **Test:** `an_optional_move_ends_no_long_call_that_starts_while_it_waits_for_a_short_one` and `optional_moves_neither_end_nor_reorder_random_calls` in crates/runtime/tests/runtime/handover.rs.
- **Cost:** A cancelled drain has delayed the requests that it held, without a move. Each job checks one more field.
