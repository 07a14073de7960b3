# Stopped nodes blocked a rotation of the cluster secret

- **Found by:** a model that tested earlier fixes and had not written them.
- **Symptom:** With half of the registered nodes stopped, step 2 had no effect, and no node started in step 3.
- **Cause:** The check for a mistyped secret counted every absent node as one that refuses the secret.
- **Fix:** Once three nodes accept each other, an absent node counts only if its peer port accepts connections.
- **Test:** `nodes_that_are_down_do_not_block_a_rotation`.
