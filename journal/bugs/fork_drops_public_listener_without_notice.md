# A restored cluster did not serve its Worker

- **Found by:** a model that tested forks and had not written it.
- **Symptom:** The fork's `node.toml` lacked `http.public_listen`, and nothing said so.
- **Cause:** The setting was omitted from every fork, which suits only a drill.
- **Fix:** `--with-secrets` keeps it, and any other fork says that it has dropped it.
- **Test:** `backups_and_forks_check_their_source_and_state_their_settings`.
