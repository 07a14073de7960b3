# A deleted object hid the rollback of a relay's disk

- **Found by:** the model that fixed [the same bug for a damaged object](damaged_relay_progress_hides_rollback.md).
- **Symptom:** With `recovery/relays/<node id>` deleted, a relay on an old snapshot voted as intact. As the third loss, it dropped an acknowledged write.
- **Cause:** A relay that has never published its progress has no object either.
- **Fix:** A relay without the object creates it in the background when it starts, and then records that in `catalog-a`. With that record, an absent object counts
  as a damaged one. New disks and those of earlier releases have no record.
- **Cost:** A read and a put at that start. After a power loss, an intact disk whose object was deleted counts as lost.
- **Limit:** As with a damaged object, a snapshot that has the exit record of its last run is trusted. So is one from before the object was first created.
- **Test:** `a_snapshot_counts_as_the_third_loss_if_its_published_progress_is_deleted` and `absent_progress_counts_as_deleted_only_after_a_publication`.
