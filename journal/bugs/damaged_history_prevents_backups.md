# A damaged block in the history prevents backups

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** After the runbook's export, deletion and import, `pindb cluster backup` exits with 1, as in 0.3.0. With a retention of 20 s, it succeeded again within 32 s for a segment and 43 s for a layer.
- **Cause:** Exit status 0 promises the history of the retention window, and the block is part of it.
- **Fix:** With `--accept-damaged-history`, a backup or fork prints such damage and succeeds, if every entity's latest commit is intact. A backup first copies the named objects again. The default cannot change without breaking that promise, and a repair that drops the history would drop that of the partition's other entities.
- **Test:** `only_damage_that_spares_the_latest_commits_can_be_accepted`.
