# A fork interrupted a call of its source

- **Found by:** two models that tested the data tools and had not written them.
- **Symptom:** A fork, or a restore that was then refused, rolled back a turn of the source that had run for 1 s.
- **Cause:** The proof of ownership was an inspection, which interrupts application code. The export of an entity that had moved used one
  too.
- **Fix:** The proof is a quorum round of the partition's log, and does not involve the entity. An export's inspection waits for the turn.
- **Test:** `a_fork_interrupts_no_turn_of_its_source`, in tests/data_tools.rs. `the_export_of_a_moved_entity_interrupts_no_turn`, in
  crates/runtime/tests/runtime/administration.rs.
