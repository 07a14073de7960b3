# A deployment's check missed an import in progress

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A deployment edited a migration while the class's first import was validated. Both succeeded, and each call got
  `migration_failed`.
- **Cause:** An import selects its class before it has a job at its entity, so the class was not busy. Imports, restores and forks also
  ignored a deployment's hold.
- **Fix:** A replacement waits for the hold before it selects its class, and makes the class busy from then on.
- **Test:** `a_class_is_busy_while_an_import_is_validated`, in crates/runtime/tests/runtime/administration.rs.
