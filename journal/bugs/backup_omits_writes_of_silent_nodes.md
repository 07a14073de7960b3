# A backup omitted the writes of silent nodes

- **Found by:** a model that fixed another bug in the backup's wait.
- **Symptom:** With all nodes paused or crashed, `cluster backup` and `export-all --since` printed a warning and exited with 0, without the unarchived writes.
- **Cause:** Silent nodes look like destroyed ones, and the commands accepted the bucket of a destroyed cluster.
- **Fix:** Both fail unless every log that owns a partition is closed or confirmed by its host. A damaged partition manifest, whose log is unknown, fails
  them too. A backup still works without a cluster: unchanged after all nodes got SIGTERM together, which closes every log, and otherwise with `--archived-only`.
- **Cost:** The option is also needed when nothing was lost: after the crash of an idle cluster, without access to the peer ports, and after nodes were
  stopped one by one, since the last one has no relays with which to close its log.
- **Still open:** A full `export-all` only warns (`full_export_omits_writes_of_silent_nodes`). The manual of 0.3.0 says that it works when the cluster is
  gone, and `entities_are_verified_listed_and_exported_from_the_bucket_alone` has required exit status 0 after the nodes' destruction since then. That bucket
  equals one whose crashed nodes hold an unarchived write, so no exit status satisfies both.
- **Test:** `a_backup_of_silent_nodes_needs_archived_only`, `a_cluster_that_was_shut_down_is_backed_up_whole`, `an_incremental_export_that_cannot_ask_the_hosts_fails`.
