# A restarted, isolated site reports a relay as drained

- **Found by:** a model that tested the startup and libSQL fixes and had not written them.
- **Symptom:** Both nodes of a site restart while the other sites are paused. `pindb node drain` then asks one to drain the other, and exits with 0,
  although that node is still a relay of two logs.
- **Cause:** `wait_until_drained` distrusts a node without a record only if an earlier list had that record. Here the first list already lacks the
  other sites' records, so its counts omit their logs.
- **Fix:** Once the list shows no work, the command has the node count the open logs whose manifests in the bucket name the relay. That includes
  the unrecovered logs of earlier processes. The node starts to recover those of dead hosts, which could otherwise block every drain.
- **The same mistake elsewhere:** `pindb node remove` did not probe the client port of a node without a record, so registrations now hold the URL.
  A log query omitted such nodes from `failures`. The cluster's version, secret rotations and changes of settings already read the registrations.
- **Cost:** The end of a drain reads each node's registration and log manifests, and times out if one of those is damaged.
- **Test:** `a_relay_of_unknown_hosts_is_not_reported_as_drained` and the two tests after it in tests/partial_membership.rs.
