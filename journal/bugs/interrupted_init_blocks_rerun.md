# An interrupted `cluster init` blocks its rerun

- **Found by:** a model that read the code. Another reproduced it.
- **Symptom:** After SIGINT, the rerun fails with "the bucket already holds cluster", and the output directory is empty. 0.3.0 does the same.
- **Cause:** `initialize_cluster` writes the bucket's identity before it saves the secret.
- **Fix:** None, and none was tried, for lack of time. Another prefix works.
- **Left to try:** As `cluster fork` does, write `node.toml` first, and continue with its secret if that matches the identity. The rerun must also replace
  an admin token that was created and not saved.
- **Test:** The case `interrupted_init_blocks_rerun`, an expected failure.
