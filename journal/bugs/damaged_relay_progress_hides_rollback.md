# A damaged object hid the rollback of a relay's disk

- **Found by:** a model that reviewed earlier fixes and had not written them.
- **Symptom:** With `recovery/relays/<node id>` damaged, a relay on a snapshot from over a minute earlier voted as intact. As the third loss, it dropped an acknowledged write. `archive verify` did not read the object.
- **Cause:** A damaged object counted as an absent one.
- **Fix:** The relay treats its files as a copy, unless they have the exit record of their last run, and `archive verify` names the object. The cost: after a power loss, an intact disk with a damaged object counts as lost. A deleted object [was fixed later](deleted_relay_progress_hides_rollback.md).
- **Test:** `a_snapshot_counts_as_the_third_loss_if_its_published_progress_is_damaged` and `without_published_progress_only_a_disk_with_an_exit_record_is_trusted`.
