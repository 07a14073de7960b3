# A first commit that changed no row dropped a deleted entity's keys

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** After a deletion and an unkeyed `DELETE` on an empty table, a resent call was applied again.
- **Cause:** The keys in memory were inserted only if a row had changed, but a changed page was enough to create the entity and
  drop them.
- **Fix:** They are inserted whenever the transaction may append a record.
- **Test:** `a_first_commit_that_changes_no_row_stores_the_keys_of_the_deleted_entity`; the case
  `empty_delete_forgets_keys_of_deleted_entity`.
