# Verification rejected a copy whose checkpoint was newer than its log manifest

- **Found by:** a model that tested earlier fixes and had not written them.
- **Symptom:** On a complete copy in the documented order, `archive verify` reported "the retained segments lack sequence 4". A backup of that
  copy succeeded.
- **Cause:** A checkpoint or a release between the copies of `logs/` and `partitions/` refers to segments that the copied log manifest does
  not record. Backups and forks rebuild that manifest, but the commands that only read did not.
- **Fix:** In a recognized copy, readers rebuild the manifest in memory with the same function, up to the batch that the partition manifest
  shows to be archived. A missing or damaged segment is still reported, and so is such a manifest in a cluster's own bucket.
- **Rejected, by argument:** Reading every stored segment. An upload that was never recorded can lie past the end of its log.
- **Test:** `a_log_manifest_from_before_a_checkpoint_or_release_is_accepted_only_in_a_complete_copy` in crates/archive.
