# A damaged block in the history prevents backups

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** After the runbook's export, deletion and import, `pindb cluster backup` exits with 1, as in 0.3.0. With a retention of 20 s, it succeeded again within 32 s for a segment and 43 s for a layer.
- **Cause:** Exit status 0 promises the history of the retention window, and the block is part of it.
- **Fix:** None. Ignoring the damage would break that promise, so it needs a new option or a repair that drops history. The runbook names what still works.
- **Test:** The expected-failure case `damaged_history_prevents_backups`.
