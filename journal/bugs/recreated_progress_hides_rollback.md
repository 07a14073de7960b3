# A recreated object hid the rollback of a relay's disk

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** `recovery/relays/<node id>` was deleted, and the relay started once without its volume. On an old snapshot it then voted as intact, and as
  the third loss it dropped an acknowledged write.
- **Cause:** The empty start created the object with only its own run, and [the earlier fix](deleted_relay_progress_hides_rollback.md) detected only an absent object.
- **Fix:** For a disk that has published its progress, an object without any of that disk's runs counts as deleted. A relay publishes at its start
  unless the object has its disk's last run, so an intact object has a run that the disk still lists.
- **Cost:** A read and a put at such a start. The limits of the earlier fix remain.
- **Test:** `a_snapshot_counts_as_the_third_loss_if_an_empty_disk_has_recreated_its_progress` and `a_replacement_disk_is_trusted_before_its_first_publication`.
