# `--source-is-copy` hid lost commits of a running cluster

- **Found by:** a model that tested backups and had not written it.
- **Symptom:** With that option on a running cluster's own bucket, a verification and a backup exited with 0 although a manifest was rolled back.
- **Cause:** The option was trusted.
- **Fix:** The command stores a boot id, and fails if a coordinator can read it. If the bucket refuses the put, it warns. For a stopped cluster, each starting node records its bucket's URL in the identity, and the option is refused for those URLs. Under any other endpoint the bucket equals its copy byte for byte, so that stays the operator's statement. Judging both alike would refuse most copies of a busy cluster, or accept each rollback.
- **Test:** `backups_and_forks_check_their_source_and_state_their_settings` and `an_earlier_log_manifest_is_accepted_only_in_a_declared_copy`.
- **Cost:** A snapshot that is served at the original's endpoint needs another host name for it.
