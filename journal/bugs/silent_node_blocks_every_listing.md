# A silent node delayed every listing

- **Found by:** a model that checked a record of requests against the promises and had not written the code.
- **Symptom:** Each page took 6 s for as long as a node that was down stayed silent.
- **Cause:** The listing asked every node.
- **Fix:** It asks the nodes that are down only if the other replies lack a partition.
- **Test:** `a_listing_does_not_wait_for_a_silent_node_that_is_down` in tests/starting_nodes.rs.
