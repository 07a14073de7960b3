# A retry did not get its first result (fixed in part)

- **Found by:** a model that compared the promises and had not written pindb.
- **Symptom:** A retry was applied again 10 minutes after a deletion. After a restore it got `call_interrupted`. With a short retention window, new keyed calls of a deleted name got 503.
- **Cause:** A deleted entity's newest 65,536 keys were read from its history, and only for 10 minutes. Every replacement erased all results.
- **Fix:** The history is read for the keys' whole lifetime. If the retention window is shorter, or there are more keys, all go to the [key store](../key-stores.md) once the deletion is confirmed.
  Keeping results across a restore, and `null` across an import, was built and [undone](restore_keeps_undone_result.md).
- **Cost:** For 24 hours instead of 10 minutes, the first request to an uncached deleted name waits for the object store. With a short retention, a deletion reads the deleted database.
- **No fix exists** for the two parts of the case:
  - A key is chosen by the client, so it can be told from a new one only while it is stored. Keys that never expire would make a database with bounded data grow without limit.
  - A result can quote any row. Since 0.3.0, docs/internals/archive.md names a deletion, and an export followed by an import, as the ways to remove stored results from the bucket.
- **Still open:** With a short retention, an owner can lose the entity between the deletion and the key store's commit, and the history can end before the next request.
  Storing the keys first would make a deletion wait for the object store, and fail on a damaged database.
- **Test:** `the_keys_of_a_deleted_entity_last_for_their_lifetime_with_any_retention`, `a_replacement_keeps_the_keys_of_the_old_database`.
