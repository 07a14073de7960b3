# The check of an imported file never ended

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** A full-text table on an endless view held a core until the node restarted.
- **Cause:** The connections that check and convert a file had no interrupt check.
- **Fix:** They stop when the request is dropped, or after `host.max_migration_cpu_ms` for each GiB.
- **Test:** `the_checks_of_a_file_stop_at_their_time_limit_or_with_their_request`; the case `import_validation_never_ends`.
