# A missing object failed the restore of a commit after a deletion

- **Found by:** a model that tested the archive and had not written it, by reading.
- **Symptom:** An export or restore by sequence failed for a missing layer or pruned segment, although the entity had been deleted and written again since.
- **Cause:** The replay skips damage up to the next deletion, but never began without an intact checkpoint. A missing pruned segment is not listed, and its gap was an immediate error.
- **Fix:** Both count as damage that a deletion ends. Without an intact checkpoint, the replay starts at the oldest one's position.
- **Test:** `a_missing_object_before_a_deletion_prevents_no_restore_of_a_later_sequence`.
