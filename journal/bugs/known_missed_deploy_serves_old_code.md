# A host that missed a deployment ran the old code

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** After a deploy had returned, one host committed writes with the previous code.
- **Cause:** A failed load was only logged.
- **Fix:** The host gets the manifest and the bundle from a peer. Hosts publish the version that they run; one that fails to load
  it, or has not within 4 s, refuses new work. After a failed load it is also drained.
- **Test:** `a_node_without_the_object_store_gets_changes_from_its_peers`,
  `a_host_that_cannot_load_a_deployment_stops_running_the_previous_one`; the case `known_missed_deploy_serves_old_code`.
