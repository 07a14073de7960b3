# A backup ignored AWS_SESSION_TOKEN

- **Found by:** a model that tested backups and had not written them.
- **Symptom:** Its requests were signed with temporary keys, but lacked their token.
- **Cause:** The command read only the two keys. A fork also wrote them into `node.toml`.
- **Fix:** A backup and a fork send the token, and a fork stores no temporary key. `pindb cluster init` refuses them, since nodes could not renew them.
- **Test:** `a_backup_sends_the_session_token`.
