# A backup across a rotation fitted neither configuration

- **Found by:** a model that tested backups and had not written it.
- **Symptom:** A complete backup had the new cluster secret's fingerprint, and application secrets that only the old one decrypted.
- **Cause:** The identity was read after the deployments, and never compared with them.
- **Fix:** A backup is complete only if its `--config` opens the identity and decrypts every secret. Otherwise it fails, and a rerun with the current file continues it.
- **Test:** `backups_and_forks_check_their_source_and_state_their_settings`.
