# A starting node accepted a revoked token

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** The node was not among the pending nodes, and answered its first requests with the earlier tokens.
- **Cause:** It read the manifests before it registered, and served before it read them again.
- **Fix:** It reads them again after its registration, and only then accepts clients. That adds about three round trips to the
  object store to its start.
- **Test:** `a_starting_node_refuses_a_token_that_was_revoked_after_it_read_the_tokens`; the case
  `known_starting_node_accepts_revoked_token`.
