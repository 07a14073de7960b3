# A fork's rerun ignored `--with-secrets`

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** It succeeded after a run with `--without-secrets`, although the fork had no secrets.
- **Cause:** Nothing recorded their deletion.
- **Fix:** The write that deletes them sets `has_lost_secrets` in the deployment manifest, until a secret is set. `--with-secrets` is refused meanwhile.
- **Test:** `backups_and_forks_check_their_source_and_state_their_settings` in tests/end_to_end/production_setup/repairs.rs.
