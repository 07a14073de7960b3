# An isolated node without partitions stayed in the load balancer

- **Found by:** a model that checked its client fixes behind HAProxy.
- **Symptom:** Behind HAProxy with `balance first`, every call of all three clients timed out for as long as the first node was isolated.
- **Cause:** `/readyz` checked the relays only while the node owned a partition, and an isolated host soon owns none.
- **Fix:** `/readyz` also fails if the node has lost contact and no probed peer answers, or if it serves no partition and sees most nodes as down and partitions as unowned. The Rust client sends streamed requests over HTTP/1.1, whose connections end after a timeout or a 503.
- **Test:** `an_isolated_node_without_partitions_is_not_ready_and_closes_its_connections`.
