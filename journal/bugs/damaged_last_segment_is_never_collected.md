# The damaged last segment of a log was never collected

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** With one bit of its directory damaged, a closed log's last segment kept deleted entities in the bucket, and every collection failed on it.
- **Cause:** A damaged segment expired only after a later one of its log, and a closed log gets none.
- **Fix:** At the end of a closed and fully pruned log, it expires once [no partition's restore points may replay it](misread_segment_is_collected.md).
- **Cost:** Until then, each collection of that log reads every partition's manifest.
- **Test:** `the_damaged_last_segment_of_a_closed_log_expires`.
