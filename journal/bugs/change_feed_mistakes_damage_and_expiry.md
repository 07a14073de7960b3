# The change feed confused damage and expiry

- **Found by:** a model that read the archive's code and had not written it.
- **Symptom:** A deleted segment with a large commit's first fragment gave `cursor_expired`, and the small commits in such segments were skipped. A new cursor expired if a commit from before the retention window ended more than 16 segments later.
- **Cause:** The search for fragments took every hole for expiry. The check of a hole trusted a checkpoint that an incomplete commit had held back. A cursor forgot its origin after its first visit.
- **Fix:** A hole inside the retention window is damage. The check covers the whole hole, from a checkpoint that starts before it. The origin lasts until the cursor reaches the partition's end.
- **Test:** `segments_that_are_lost_during_a_large_commit_are_damage`, `a_first_cursor_passes_a_long_commit_that_began_before_the_retention_window`.
