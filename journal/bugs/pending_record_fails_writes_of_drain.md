# A pending epoch record failed writes during a drain

- **Found by:** a model that tested the fixes for slow object stores and had not written them.
- **Symptom:** When puts failed for 10 s during a drain, writes with a timeout of 30 s got 429 `archive_backlog` after 5 s.
- **Cause:** A partial fix of [the outage during a move](store_outage_during_move_stops_reads.md) served the partition before its epoch record
  was raised, and had to refuse its commits.
- **Fix:** That change is reverted, so calls wait for the record. It had covered only one of a move's three puts.
- **Cost:** An outage that begins between the claim's put and the record's put stops the partition's reads again.
- **Test:** `a_moved_partition_is_not_served_until_its_epoch_record_is_raised`, which replaces the test of the reverted change.
