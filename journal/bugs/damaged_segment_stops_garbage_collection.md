# A damaged segment stopped its log's garbage collection

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** After one segment's directory was damaged, no later segment of the log was deleted.
- **Cause:** The collector needs each directory to find the segment's partitions, and gave up on the log at the first error.
- **Fix:** A damaged segment that is already pruned is deleted once a later one has left the retention window. One that is not pruned may hold the only copy of a commit, so it still keeps itself and later segments until it is put back, but no longer the earlier and the merged ones.
- **Test:** `a_damaged_segment_expires_with_the_later_ones`.
