# A silent node delayed log queries and deploys

- **Found by:** the model that fixed [the same mistake in listings](silent_node_blocks_every_listing.md).
- **Symptom:** `pindb logs`, deploys and changes of tokens waited for a paused node that was known to be down.
- **Cause:** Each node had the query's whole timeout of 5 s, and the silent one could be its site's delegate.
- **Fix:** A node that is down is still sent the query, but is awaited only if it answers a ping. The hold of a deploy's incompatible classes still
  waits for every node, since it is a safety check.
- **Test:** `log_queries_and_changes_of_settings_do_not_wait_for_a_silent_node_that_is_down` in tests/starting_nodes.rs.
