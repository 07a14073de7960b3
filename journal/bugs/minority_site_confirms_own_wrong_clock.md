# The first nodes to start confirmed each other's wrong clocks

- **Found by:** a model that checked a record of requests against the promises and had not written the code.
- **Symptom:** Two of nine clocks were 10 minutes ahead. After a restart of all nodes, alarms ran early.
- **Cause:** A node accepted the median of the first three nodes that it knew.
- **Fix:** A starting node accepts a time that the object store contradicts only if the nodes that it has not sampled could not
  change that. Waiting for the directory would not do, since it is complete without the sites that have not started. If the
  store's clock is wrong, three nodes of six or more cannot start to host.
- **Fixed later:** [Four wrong clocks that start first](four_node_site_confirms_own_wrong_clock.md).
- **Test:** `the_first_nodes_to_start_do_not_trust_their_wrong_clocks` in tests/starting_nodes.rs.
