# `node remove` accepted a node that was only cut off

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** A node that still answered clients was removed.
- **Cause:** Only the peer port was probed.
- **Fix:** `/healthz` names its node in `Pindb-Node`, and a removal is refused if the node answers there. It can take 5 s
  longer. A node that is cut off on both ports can still be removed, since a destroyed machine gives no proof either.
- **Test:** `a_running_node_is_never_removed` in tests/blocked_recovery.rs. The case is `known_running_node_is_removed`.
