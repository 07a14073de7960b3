# An outage of the object store during a move stops reads (open)

- **Found by:** a model that wrote cases for the known issues.
- **Symptom:** The entities of the moving partition get 503 until the store returns.
- **Cause:** Between the close and the next owner's first answer are the last segment's upload, the claim's put and the epoch record's put.
- **Tried:** The last of these is new in 0.4.0. After 5 s without the record, the successor of a planned move served the
  partition, and refused its commits with `archive_backlog` until the record was raised. On a local cluster, an idle entity then answered in 2 of 2 runs, but in 0 of 2
  runs by a model that had not written the change.
  That [failed writes which would have succeeded](pending_record_fails_writes_of_drain.md), and was reverted.
- **Still open:** An outage that begins before the epoch record is raised, or during a split. The case now writes during the move, so that it always
  reaches that state. Neither side can serve alone, since the claim's put has an unknown outcome and another host may reach the store. The former
  owner could serve reads if the successor confirmed for each one that it has not begun to serve. That was not built: it needs a partition that keeps
  its cache after the close, and keyed reads there would be unknown to the successor.
- **Test:** the cases `store_outage_during_move_stops_reads` and `store_outage_during_idle_move_stops_reads`.
