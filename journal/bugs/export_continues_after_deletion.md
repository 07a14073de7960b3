# An export continued after a deletion

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** The download completed.
- **Cause:** Only a replacement failed the snapshots.
- **Fix:** A deletion fails them too. An export that reads a purged private copy keeps the entity's snapshot, and checks it for each chunk.
- **Test:** `a_deletion_fails_a_running_export`, `a_deletion_fails_an_export_that_reads_a_purged_copy`; the case `export_continues_after_deletion`.
