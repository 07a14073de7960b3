# A backup omitted the writes of silent nodes

- **Found by:** a model that fixed another bug in the backup's wait.
- **Symptom:** With all nodes paused or crashed, `cluster backup` and `export-all --since` printed a warning and exited with 0, without the unarchived writes.
- **Cause:** Silent nodes look like destroyed ones, and the commands accepted the bucket of a destroyed cluster.
- **Fix:** The backup and every `export-all` fail if a log is unconfirmed or a partition manifest is damaged, and there is evidence of a node: one
  answers, changes a log's manifest, or accepts a TCP connection at its registered peer address, as the kernel does for a paused process.
- **Rejected:** A first fix failed whenever a log was unconfirmed. It needed `--archived-only` after the crash of an idle cluster, and after nodes were
  stopped one by one, since the last one has no relays with which to close its log. That broke the commands of 0.3.0, which work without a cluster.
- **Cost:** An export of a running cluster needs the cluster secret or `--archived-only`. Another program at a registered address needs the option too.
- **Still open:** With crashed nodes, the commands only warn (`backup_omits_writes_of_crashed_nodes`). They must succeed when the cluster is destroyed.
  Its bucket and its addresses equal those of a cluster whose crashed nodes hold an unarchived write, so no exit status satisfies both. A series of
  exports misses nothing only if `--since` is the start of the last one without a warning, as the manual and the warning say.
- **Test:** `a_backup_fails_with_paused_nodes_and_warns_without_nodes`, `a_cluster_that_was_shut_down_is_backed_up_whole`, `an_incremental_export_that_cannot_ask_the_hosts_succeeds_only_if_they_have_stopped`.
- **Later:** The search for evidence of a node is gone. The commands fail unless each log is closed or confirmed, and `--archived-only` states that the nodes are gone.
