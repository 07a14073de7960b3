# The rerun of a backup deleted the backups below its prefix

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A backup to `backups` was interrupted. A complete backup and a fork were then made in `backups/monday` and `backups/restored`.
  The rerun of the first command deleted both, and exited with 0.
- **Cause:** The fix of [resumed_restore_mixes_two_backups](resumed_restore_mixes_two_backups.md) deleted every object that the source lacked.
- **Fix:** A rerun fails, and deletes nothing, if such an object is outside a cluster's directories or is another cluster's identity.
  Another model then lost `logs/2027/access.log` (`backup_rerun_deletes_foreign_logs`), so names under `logs/` and `partitions/` must now be pindb's too. Those in its other directories are not checked.
- **Test:** `the_rerun_of_a_copy_deletes_nothing_beside_foreign_objects`.
