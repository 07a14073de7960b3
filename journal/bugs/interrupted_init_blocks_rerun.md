# An interrupted `cluster init` blocks its rerun

- **Found by:** a model that read the code. Another reproduced it.
- **Symptom:** After SIGINT, the rerun fails with "the bucket already holds cluster", and the output directory is empty. 0.3.0 does the same.
- **Cause:** `initialize_cluster` writes the bucket's identity before it saves the secret.
- **Fix:** The command first writes `node.toml.pending`, and renames it last. A rerun takes that file's secret and replaces the admin token, unless
  a node has started on the bucket. Writing `node.toml` first would block a rerun with another prefix.
- **Test:** `an_initialization_that_has_not_saved_its_files_can_be_run_again` in tests/production_setup/main.rs.
