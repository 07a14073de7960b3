# Frequent moves prevented garbage collection

- **Found by:** a model that tested backups and erasure and had not written them.
- **Symptom:** While every node restarted more often than 0.75 times `archive.garbage_collection_interval_seconds`, a deleted entity's data was
  still in the bucket after 8 retention windows.
- **Cause:** Each claim waited a whole jittered interval before its first collection, and only a collection expires restore points.
- **Fix:** After a move or a restart, the first collection runs at a phase in cluster time that is a hash of the partition. One that would fall within about a twelfth of the
  interval after the claim is postponed by that much, unless the manifest retains over 16 claims. Checkpoints and compactions already take ages from
  stored times. The pruning timer of a log ends with its process, and the collection then prunes that log.
- **Rejected:** A stored time of the last collection needs a new manifest field and a put for each idle partition, and after a long stop every
  partition would be due at once.
- **Cost:** A claim is followed by its first collection after half an interval on average, instead of a whole one.
- **Test:** `a_deleted_entity_leaves_a_partition_that_moves_more_often_than_it_is_collected`,
  `garbage_collections_after_a_failover_are_delayed_and_spread_over_the_interval`.
