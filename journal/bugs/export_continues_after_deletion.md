# An export continued after a deletion

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** The download completed.
- **Cause:** Only a replacement failed the snapshots.
- **Fix:** A deletion fails them too. An export that already reads a purged private copy still completes.
- **Test:** `a_deletion_fails_a_running_export`; the case `export_continues_after_deletion`.
