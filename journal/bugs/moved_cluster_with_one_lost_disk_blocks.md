# Current copies counted as lost beside one empty disk

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** After a crash and a `cp -a` of all data directories, one empty disk made the recovery ask for `accept-loss`.
- **Cause:** Nothing told a current copy from an old one.
- **Fix:** The exit record; see [old_copies_of_all_relay_disks_lose_writes](old_copies_of_all_relay_disks_lose_writes.md),
  also for what remains after a power loss.
- **Test:** `exit_process_holds_only_unlinked_files_and_the_catalog_and_records_the_exit` in tests/local_cluster.rs.
