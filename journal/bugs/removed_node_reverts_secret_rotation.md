# A node with the keys of step 1 undid a rotation

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** The bucket went back to the old secret, and no member could restart.
- **Cause:** Every node with a secondary secret wrote its own primary one into the bucket, before any other check.
- **Fix:** The identity lists retired secrets. A node whose primary secret is retired uses its secondary one. A removed node exits
  before it changes anything.
- **Test:** `cluster_secret_is_rotated_one_node_at_a_time`; the case `removed_node_reverts_secret_rotation`.
