# A backup failed when the coordinator stopped

- **Found by:** a model that tested the fixes of the backup and had not written them.
- **Symptom:** If the only site's coordinator stopped during a backup, the command exited with 1 after 30 s and reported unarchived writes, although all were archived.
- **Cause:** After its first reply, the wait kept its list of coordinators, so it never asked the successor and took the last reply as current.
- **Fix:** Once the latest query of every coordinator has failed, the wait reads the coordinators from the bucket again. Its deadline stays the same.
- **Test:** `the_successor_of_a_stopped_coordinator_is_polled_until_the_same_deadline`.
