# A backup refused a destination with only a directory marker

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** With the empty object `PREFIX/`, a backup to that prefix failed with "the destination is not empty".
- **Cause:** The listing has the marker as an object with an empty path.
- **Fix:** The check ignores that path.
- **Test:** `a_backup_is_restored_beside_the_running_cluster`, in tests/production_setup/bucket_copies.rs.
