# A failover forgot the key of a read

- **Found by:** the model that fixed `move_forgets_key_of_read`.
- **Symptom:** A keyed "SELECT, then DELETE if found" ran on a new name. After a failover and an insert, its retry deleted the row.
- **Cause:** Until the entity's first commit, the result was only in its owner's memory, within a size limit.
- **Fix:** The result commits to the name's [key store](../key-stores.md), which has the costs.
- **Test:** `the_results_of_reads_of_a_new_name_survive_failovers_at_any_size`, `a_keyed_read_of_a_new_name_is_no_change`; the case passed on a cluster.
  `reading_a_name_that_was_never_written_stores_nothing` required an empty log, which no fix can satisfy. It now requires one key store record per keyed read, and no other.
