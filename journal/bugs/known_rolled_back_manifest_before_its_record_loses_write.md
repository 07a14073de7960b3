# A log was pruned before the record had the checkpoint

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** While puts of the epoch record failed, a checkpoint let the log be pruned. The restore of the previous manifest then lost an archived
  row without an error.
- **Cause:** Deletions relied on a manifest whose rollback nothing would show.
- **Fix:** A prune first raises the epoch records of the segments' partitions. A writer's new segment counts, and so trims the relays, only once the
  progress record has it. A recovery still raises that record in the background, since no failover waits for one.
- **Cost:** One GET for each partition in a prune. Each upload of a writer, also that of a move, waits for one more put.
- **Test:** `a_log_is_pruned_only_once_the_epoch_record_has_the_checkpoint` and `a_segment_counts_for_its_writer_only_once_the_progress_record_has_it`
  in crates/archive.
