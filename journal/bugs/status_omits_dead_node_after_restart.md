# The status omitted a dead node after a restart of all nodes

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** `pindb status` printed "5 of 5 active" for a cluster of 6.
- **Cause:** The list came from the directory, which holds only what running nodes have published.
- **Fix:** Each node reads the registrations that its directory lacks, and reports those nodes as down in the status and in the gauges.
- **Test:** `a_dead_node_is_listed_after_a_restart_of_all_nodes_until_it_is_removed`; the case `status_omits_dead_node_after_restart`.
