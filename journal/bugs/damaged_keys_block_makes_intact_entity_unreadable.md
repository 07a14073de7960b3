# A damaged key store made its intact entity unreadable

- **Found by:** a model that tested the repair runbooks and had not written it.
- **Symptom:** With one block of a `.keys` layer damaged, every read, deletion, import and restore of the entity failed.
- **Cause:** An activation needs the key store's metadata, which was read only from the damaged block.
- **Fix:** The layer's table of times has the same metadata, and is read instead. The store then counts as any damaged key store, and a merge drops the block once its stores are replaced.
- **Test:** `a_damaged_snapshot_of_a_key_store_fails_only_that_store`.
