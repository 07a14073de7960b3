# The list of recoveries omitted a log without a manifest

- **Found by:** a model that tested the recovery commands and had not written them.
- **Symptom:** With a dead owner and a deleted log manifest, `pindb recovery list` was empty, although only the relays' disks held an acknowledged write.
- **Cause:** A node registers a log before it creates the manifest, so a missing manifest counted as a log that was never created. A restarted owner also unregistered such a log.
- **Fix:** A missing manifest is damage if its progress record exists. That record is now written when the log is created, which costs one put per log in the background. A log has no record before the cluster has version 0.4.0 and the log's manifest has changed since, so its deletion is not detected until then.
- **Test:** `a_deleted_log_manifest_differs_from_one_that_was_never_created`.
