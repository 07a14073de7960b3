# A mistyped secret in step 2 locked out the other nodes

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** Correctly configured nodes exited, and the application's secrets needed the mistyped value.
- **Cause:** The node rewrote the bucket before any peer had accepted its secret.
- **Fix:** It does so only once it is in contact with more than half of the nodes. A new application secret is encrypted with the
  secret that the bucket names. Recording the new fingerprint in step 1 was rejected, since step 1 may have run on an earlier
  build.
- **Test:** `cluster_secret_is_rotated_one_node_at_a_time`; the case `mistyped_rotation_secret_locks_out_nodes`.
