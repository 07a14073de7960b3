# The check for old snapshots blocked a recovery on intact disks

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After a power loss of all nodes, a recovery named five intact relays as lost.
- **Cause:** The file with a log's last batch had been recycled, and an earlier file had not, so every tail ended before the archive.
- **Fix:** A relay records each archived index before it recycles a file ([exit records](../exit-records.md)).
- **Test:** `a_log_whose_last_file_was_recycled_first_keeps_its_archived_index`.
