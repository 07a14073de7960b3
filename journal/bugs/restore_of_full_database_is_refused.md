# The restore of a nearly full database was refused

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** It got 413 once the entity had served later keyed calls.
- **Cause:** The later idempotency keys are added to the restored state, which took it past `host.max_database_mib`.
- **Fix:** The limit no longer applies to the source of a replacement; an upload is checked before. Dropping keys instead would let a retry
  run twice.
- **Test:** `later_keys_do_not_prevent_the_replacement_by_a_full_database`, in crates/runtime/tests/runtime/administration.rs.
- **Cost:** A database can exceed the limit by its keys, which [an import now allows for](export_of_restored_database_is_refused.md). A restore or fork ignores a
  limit that was lowered after its commit.
