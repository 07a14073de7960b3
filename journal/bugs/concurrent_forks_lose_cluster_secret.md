# Concurrent forks lost the cluster secret

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The same `cluster fork` ran twice at once. The run that exited with 0 could leave a `node.toml` with the other run's secret, with which no node started.
- **Cause:** Both runs found no `node.toml`, and each then replaced the file.
- **Fix:** The file is created without replacement, so the second run fails before it changes the identity. A lock was rejected, since a rerun must supersede a stalled run.
- **Test:** `a_concurrent_run_does_not_replace_the_configuration`.
