# A fork accepted a restored bucket with running nodes

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** Two clusters acknowledged writes on one bucket.
- **Cause:** The identity of a backup skipped the probe.
- **Fix:** Every fork asks the coordinators and compares the two buckets. An unreadable original does not stop the fork of a backup, but can delay it by 5 s.
- **Test:** `a_backup_is_restored_beside_the_running_cluster`; the case `fork_accepts_restored_bucket_with_running_nodes`.
