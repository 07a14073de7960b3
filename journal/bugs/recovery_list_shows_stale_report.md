# `recovery list` showed a stale report

- **Found by:** a model that collected the open bugs. Another reproduced it.
- **Symptom:** With two of nine nodes left, the list kept advising the removal of a relay that was already removed.
- **Cause:** A report changed only with an attempt at recovery, and nodes without a quorum make none. The description of a log without a report
  ignored removals.
- **Fix:** The list first makes a new attempt for each stored report, and no message asks for the removal of a removed node. If the attempt takes
  over 4 s, the list has the previous report, with its time.
- **Test:** `the_list_stops_naming_a_relay_once_that_is_removed` in tests/blocked_recovery.rs.
