# A secret change kept every host from starting

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** After `secret delete` of a secret that top-level code reads, each restarted host exited, and no node was left for a
  repair.
- **Cause:** The change was stored without loading the bundle with it, and a failed load was fatal at start-up.
- **Fix:** A change with which the application no longer loads is refused. Deployments and secret changes are stored only if the
  manifest is the version that they were checked against. A host whose application does not load starts drained.
- **Test:** `no_secret_change_keeps_hosts_from_starting`; the case `secret_change_blocks_node_start`.
