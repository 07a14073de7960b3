# The feed omitted a partition without a manifest

- **Found by:** a model that tested the change feed and had not written it.
- **Symptom:** The feed ended without some entities' changes.
- **Cause:** A missing root manifest counted as never claimed.
- **Fix:** The feed checks the [epoch record](missing_child_manifest_rolls_back.md), with one more GET for each manifest.
- **Test:** `a_missing_root_manifest_stops_the_feed`; the case `change_feed_omits_partition_without_manifest`.
