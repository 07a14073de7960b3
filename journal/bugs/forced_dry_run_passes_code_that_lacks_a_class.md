# A forced dry run passed code that lacked a class

- **Found by:** a model that tested deployments and had not written it.
- **Symptom:** `pindb deploy --force --dry-run` exited with 0, and after the deploy a class's entities got `unknown_class`.
- **Cause:** Only the new code's classes were tried, and `--force` skipped the check of the others. Without it, only one conflict was reported.
- **Fix:** The check also returns the deployed classes with entities that the code lacks, and a refusal names every conflict.
- **Test:** `dry_run_names_the_entities_that_the_deployment_would_fail_and_changes_nothing`.
