# `node drain` succeeded when the node that it asked restarted

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The command reported a node as drained that still relayed logs.
- **Cause:** A node without the directory listed the others as down, with counts of 0.
- **Fix:** Every `/v1` route waits until the node has joined, except those that wait for an entity's route. The command also
  distrusts a list that lacks the record of the drained node, or of a node that an earlier list had. A node that cannot join
  answers these routes with 503.
- **Fixed later:** [A restart before the command, while other sites are unreachable](isolated_site_reports_relay_drained.md).
- **Test:** `a_node_without_the_directory_does_not_describe_the_cluster` in tests/starting_nodes.rs.
