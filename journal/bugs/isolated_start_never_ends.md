# A local node that started while isolated stayed isolated

- **Found by:** a model that injected faults into a local cluster.
- **Symptom:** After `PUT /nodes/{id}` with `{}`, the node never became ready.
- **Cause:** `/simulation/reload` waits for the start-up, which waits for the object store, which the isolation blocks.
- **Fix:** A node polls its fault file until it has started. Serving the route earlier would need the tokens, which are in the bucket.
- **Test:** `a_node_that_starts_while_isolated_becomes_ready_when_the_isolation_ends`.
