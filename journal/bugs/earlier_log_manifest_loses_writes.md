# An earlier version of a log manifest was trusted

- **Found by:** a model that read the archive's code, and one that tested recoveries. Neither had written them.
- **Symptom:** With an open log's manifest put back to an earlier version, exports and the change feed returned an earlier state without an error. After a crash of all nodes, the recovery closed the log there, and lost archived writes.
- **Cause:** Only a closed log range showed how far a log had been archived.
- **Fix:** Each new segment, ensemble or end of a log raises its progress record, `epochs/logs/<log>`, and every read of the manifest is checked against it. A writer also compares the manifest with its own last version, and saves a copy. The cost is a GET and a PUT for each segment, and a parallel GET for each read: 2.08 instead of 1.60 PUTs per 1,000 writes in `costs_stay_bounded_after_hours_of_segments`, which bounds the records apart from its limit of 2.0. Raising the record less often would have left the newest segment unprotected. Listing the segments proves nothing, since an upload may never have been recorded.
- **Test:** `damage_to_any_object_is_reported`, `a_log_manifest_that_was_rolled_back_is_neither_extended_nor_closed`.
