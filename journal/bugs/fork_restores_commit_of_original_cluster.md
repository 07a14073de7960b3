# A fork restored a commit of the original cluster

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** A restore returned a state that the fork never had.
- **Cause:** A new log's manifest was copied after the partition manifests, so its pruned segments were in the history but not in the state.
- **Fix:** The partitions that name a new log are copied again after it.
- **Test:** `a_backup_has_no_history_beyond_its_state_if_a_log_is_created_during_it`; the case `fork_restores_commit_of_original_cluster`.
