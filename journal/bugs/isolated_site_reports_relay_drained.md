# A restarted, isolated site reports a relay as drained (open)

- **Found by:** a model that tested the startup and libSQL fixes and had not written them.
- **Symptom:** Both nodes of a site restart while the other sites are paused. `pindb node drain` then asks one to drain the other, and exits with 0,
  although that node is still a relay of two logs.
- **Cause:** `wait_until_drained` distrusts a node without a record only if an earlier list had that record. Here the first list already lacks the
  other sites' records, so its counts omit their logs.
- **Tried:** No fix, since it was found too late for this build. [The earlier fix](drain_succeeds_when_asked_node_restarts.md) covers a restart during the command.
- **Left to try:** Distrust every list that has a host without a record, unless that host's log manifests in the bucket show that its logs are closed or
  do not have the drained relay. Without that exception, one dead host could block every drain until its removal.
- **Test:** the case `isolated_site_reports_relay_drained`.
