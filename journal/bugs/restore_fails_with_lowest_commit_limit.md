# A restore failed with the lowest commit limit

- **Found by:** a model that tested restores and had not written them.
- **Symptom:** With `log.max_commit_mib = 1`, no database above 1 MiB could be restored, forked or imported.
- **Cause:** A replacement's commits had 256 pages plus headers, whatever the limit.
- **Fix:** A chunk takes at most half of the log's limit.
- **Test:** `each_commit_of_a_replacement_fits_the_lowest_record_limit`
