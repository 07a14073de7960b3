# A node without the object store accepted a revoked token

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** The token worked on that node for as long as the fault lasted.
- **Cause:** The object store was the only source of a manifest.
- **Fix:** A node that knows of a newer version also asks its peers, after 1 s or a failed read. Refusing requests instead would
  have turned an outage of the store into one of the cluster.
- **Test:** `a_node_without_the_object_store_gets_changes_from_its_peers`; the case `known_revoked_token_works_on_cut_off_node`.
