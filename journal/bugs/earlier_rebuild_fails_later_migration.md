# A finished table rebuild made a later migration fail

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** An entity for which both migrations were pending refused every call, although one that ran them separately worked.
- **Cause:** The protection of child rows lasted for all pending migrations once foreign keys had been off.
- **Fix:** It outlasts a migration only if that ends without turning foreign keys on again. It then still lasts for the whole commit, because generated rebuilds that are split by statement turn them on before their last `DROP TABLE`.
- **Test:** `a_finished_rebuild_does_not_affect_a_later_pending_migration` in crates/runtime/tests/runtime/sql_differential.rs.
