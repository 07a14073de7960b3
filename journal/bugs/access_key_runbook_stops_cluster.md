# The runbook for a revoked access key stopped the cluster

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** Nodes that were restarted one at a time with a new key did not become ready.
- **Cause:** A node with the revoked key cannot read a new process's boot id, so C1 forbids it to accept that process.
- **Fix:** The runbook now enables the key again or restarts all nodes together. C1 is unchanged.
- **Test:** The runbook was run on seven nodes with default settings. They stopped after 20 s and were ready after 31 s, with
  every write that was acknowledged while the key was revoked. It has no test in CI.
