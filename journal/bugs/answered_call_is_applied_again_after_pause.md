# An answered call was applied again after a pause

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A keyed `DELETE` on a name that did not exist yet was answered. A late copy from a paused node then deleted a later write.
- **Cause:** A key was stored only together with a changed page, and a `DELETE` that matches nothing changes none.
- **Fix:** In an entity that does not exist, a successful writing statement counts as a change, so its key is stored. A call that only reads
  there is covered by [late_copy_of_conditional_write_is_applied](late_copy_of_conditional_write_is_applied.md).
- **Test:** `a_keyed_write_that_matches_nothing_in_a_new_entity_runs_once` in crates/runtime/tests/runtime/sql_batches.rs; the case
  `answered_call_is_applied_again_after_pause`.
