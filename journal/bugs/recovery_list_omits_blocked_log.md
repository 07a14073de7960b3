# `recovery list` omitted a log that nobody tried to recover

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** With three of seven nodes left, calls got 503 while the list was empty, on which the runbook calls an empty
  disk safe.
- **Cause:** The list had only reports of failed attempts, and a coordinator without a quorum makes none.
- **Fix:** The list also reads the logs of every registration, and includes each open one whose writer no relay hears. It
  costs two reads and one probe per node. Sweeping without a quorum was rejected: the list would still depend on an attempt
  having been made.
- **Test:** `an_open_log_without_a_writer_is_listed_before_any_recovery` in crates/replication. The case is
  `recovery_list_omits_blocked_log`.
