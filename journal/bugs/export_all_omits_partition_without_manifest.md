# `export-all` omitted a partition without a manifest

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** `archive export-all` and `list` exited with 0 and lacked entities.
- **Cause:** They took the partitions from a listing.
- **Fix:** They process the intact partitions, then compare the listing with the groups' root counts and the epoch records, and fail.
- **Test:** `commands_report_each_kind_of_damaged_object`; the case `export_all_omits_partition_without_manifest`.
