# A failed write kept its field if another call wrote in the same turn

- **Found by:** `cached_values_match_the_table_and_no_lock_stays_held`, on its first run.
- **Symptom:** A call wrote and released a lock. The next holder added a value to a cache and violated a constraint. Later calls read that value.
- **Cause:** A failed write counted as a rollback only in a turn without a successful write.
- **Fix:** It counts in every turn, and also if its call fails in a later one.
- **Costs:** A constraint violation under a contended lock resets the instance.
- **Test:** `later_call_reads_no_change_of_a_failed_call_that_shares_its_turn_with_a_successful_write`.
