# The feed reported damage in an intact archive

- **Found by:** a model that tested the change feed and had not written it.
- **Symptom:** After a bulk load into an idle partition, every read got `internal`.
- **Cause:** The search for an entity's next commit ended at the checkpoint's replay start, but a layer can hold later commits.
- **Fix:** The search continues until it finds the commit.
- **Test:** `a_checkpoint_with_commits_after_its_replay_start_is_no_damage`; the case `change_feed_reports_false_damage`.
