# The hint for undoing a restore named a deletion

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** After the restore of a deleted entity, the command advised a restore to the deletion's sequence, which is refused.
- **Cause:** The response did not say whether the entity existed at `previous_sequence`.
- **Fix:** It has `previous_exists`. If that is false, the command advises a deletion.
- **Test:** `the_restore_of_a_deleted_entity_is_undone_by_a_deletion`, in tests/data_tools.rs.
