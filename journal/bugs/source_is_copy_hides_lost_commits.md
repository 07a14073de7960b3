# `--source-is-copy` hid lost commits of a running cluster

- **Found by:** a model that tested backups and had not written it.
- **Symptom:** With that option on a running cluster's own bucket, a verification and a backup exited with 0 although a manifest was rolled back.
- **Cause:** The option was trusted.
- **Fix:** The command stores a boot id, and fails if a coordinator can read it. If the bucket refuses the put, it warns. A stopped cluster's bucket equals its copy, so that stays the operator's statement.
- **Test:** `backups_and_forks_check_their_source_and_state_their_settings`.
