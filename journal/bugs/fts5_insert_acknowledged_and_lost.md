# An acknowledged write to an FTS5 table was rolled back

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** A transaction that wrote only to an FTS5 table with `columnsize=0` and no content of its own got 200, but no commit.
- **Cause:** The runtime rolled back every transaction that had journaled no page. FTS5 keeps its changes in memory until `COMMIT`.
- **Fix:** `has_writes` is also true once a statement has raised `total_changes()`. In an entity that does not exist, a successful `INSERT`, `UPDATE`, `DELETE` or `DROP` counts as a change even if it matched nothing, so that its idempotency key is stored; such a keyed request now creates the entity. Rejected: counting those statements in every entity, which would reset the instance after each "update nothing, then throw".
- **Test:** `a_write_that_fts5_buffers_until_the_commit_is_stored` and `a_keyed_write_that_matches_nothing_in_a_new_entity_runs_once` in crates/runtime/tests/runtime/sql_batches.rs; the case `fts5_insert_acknowledged_and_lost`.
