# A migration with the time in its text locked out its entities

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** After `DEFAULT ${Date.now()}` was deployed, each migrated entity answered `migration_failed` from the next restart on, whatever was forced.
- **Cause:** Each host hashed the text of its own load, and no deployment had recorded that hash.
- **Fix:** Hosts store and compare the hashes in the deployment manifest. A comparison of two loads was rejected, since it misses a date or a time in seconds.
- **Cost:** The next deploy still sees another text at that index, and needs `--force`. An entity that 0.5.0 has locked out needs an export and an import.
- **Test:** `the_deployed_hash_identifies_a_migration_whose_text_differs_between_loads` in crates/runtime/tests/runtime/migrations.rs.
