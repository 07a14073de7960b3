# A stale read after a deploy sees two states

- **Found by:** a model that tested stale reads and had not written it.
- **Symptom:** The first stale read after a new migration counted 2 rows and then 3, and saw the writer's field.
- **Cause:** A call that no snapshot could answer ran on the entity's own instance.
- **Fix:** The entity commits its migrations, and a new snapshot serves the call. An invalid snapshot is replaced in the same way.
- **Cost:** A call whose four snapshots all become invalid, as under writes with a full page cache, gets `unavailable`.
- **Test:** `a_pending_migration_commits_before_a_snapshot_serves_the_read_and_then_reaches_the_replica`.
