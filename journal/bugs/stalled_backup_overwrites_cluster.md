# A stalled backup overwrote a cluster

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** A backup that continued after its rerun had been forked rolled the new cluster back.
- **Cause:** It checked the destination once, and put unconditionally.
- **Fix:** Each run stores a nonce in the identity. Each change reads its object, checks the identity, and puts conditionally. That costs two GETs for each manifest and one for each other object. Refusing a rerun was rejected, since the first process may be dead.
- **Test:** `a_superseded_backup_or_fork_changes_nothing`; the case `stalled_backup_overwrites_cluster`.
