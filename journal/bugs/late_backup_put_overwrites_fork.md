# A late put of a backup overwrote its fork

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** The original's tokens replaced the fork's.
- **Cause:** Manifests were copied with unconditional puts, whose duplicates can apply late.
- **Fix:** They are copied with conditional puts.
- **Test:** `a_late_put_of_a_backup_undoes_no_later_change`; the case `late_backup_put_overwrites_fork`.
