# An outage of the object store during a move or a split stopped reads

- **Found by:** a model that wrote cases for the known issues.
- **Symptom:** The entities of the moving partition got 503 until the store returned. `store_outage_during_idle_move_stops_reads` showed the same for
  the split that a pin causes.
- **Cause:** Between the close and the next owner's first answer are the last segment's upload, the claim's put and the epoch record's put.
- **Tried:** After 5 s without the epoch record, the successor served the partition and refused its commits.
  That [failed writes which would have succeeded](pending_record_fails_writes_of_drain.md), and was reverted.
- **Fix:** The former owner keeps its databases, and answers read-only requests from 1 s after the close.
  Other requests wait as before. A first draft had the successor confirm that it held the release, which a late duplicate of the `Claim` would have made true again.
- **Cost:** A claim of another host's new child reads that host's log manifest, and needs its reply or its closed log.
- **Still open:** [Writes, and calls that are not read-only](store_outage_during_move_stops_writes.md).
- **Test:** testing/simulation/tests/simulation/stalled_moves.rs, whose tests fail without the rounds or without `EndSplitReads`, and
  `a_closed_partition_answers_reads_until_the_object_store_lets_its_move_finish`. Both cases pass.
