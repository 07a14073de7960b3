# A missing manifest of settings counted as empty

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** A backup without deployments was complete, and a deploy was live while the old code ran. Tokens, the quarantine,
  pins, registrations and recovery decisions had the same mistake.
- **Cause:** Nothing showed that the manifest had existed, and its version began again below the loaded one.
- **Fix:** A record under `versions/` is raised after each change, and a process remembers the versions that it has seen. A
  manifest below either is damage, also for `archive verify`. A backup copies the records first, and a fork deletes them. A change
  costs one more put.
- **Test:** `a_missing_or_earlier_manifest_is_an_error_that_names_it`; the case `missing_deployment_manifest_counts_as_empty`.
