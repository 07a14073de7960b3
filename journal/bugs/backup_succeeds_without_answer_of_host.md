# A backup of a running cluster succeeded without the answer of a host

- **Found by:** a model that fixed another bug in this wait.
- **Symptom:** During a blocked recovery, with hosts of 0.3.0 or with blocked peer ports, `cluster backup` and `export-all` printed a warning and exited with 0, without the unarchived writes.
- **Cause:** Every missing answer was treated like a stopped cluster.
- **Fix:** The commands fail if a node has answered a handshake, or if a log manifest has changed during the wait. `--archived-only` skips the wait. A full export ignores changed manifests, since 0.3.0 let it run without access to the nodes. So that backups work during an upgrade, the lag of an older host is read from its metric samples. Those name no log, so they miss a log of the same process whose recovery is blocked. Nodes that neither answer nor write equal destroyed ones, and a backup must work without a cluster, so that remains a warning.
- **Later:** [Paused nodes now fail the commands too, and a full export follows the same rule](backup_omits_writes_of_silent_nodes.md).
- **Test:** `a_backup_fails_while_a_blocked_recovery_holds_acknowledged_writes` and `an_incremental_export_that_cannot_ask_the_hosts_succeeds_only_if_they_have_stopped`.
