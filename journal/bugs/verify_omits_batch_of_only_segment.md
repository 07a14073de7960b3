# `archive verify` named a log's only segment without its batch

- **Found by:** `commands_report_each_kind_of_damaged_object`, which failed once on a busy machine.
- **Symptom:** The report of a missing segment named only its log's directory.
- **Cause:** The batch after the last existing segment rises during a verification, so it was omitted. That also applied if no segment existed, when it is constant.
  The test probably reaches this only if the log's manifest has dropped the segment before the cluster stops.
- **Fix:** A range without segments is named by its first batch. A missing last segment that follows others is still named by its directory.
- **Test:** `a_range_without_segments_is_named_by_its_first_batch` in crates/archive/src/verification.rs.
