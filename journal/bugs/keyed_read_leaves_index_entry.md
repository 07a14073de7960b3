# A keyed read of a new name left an index entry

- **Found by:** the model that wrote key stores.
- **Symptom:** Keyed reads of ever new names made the bucket and the owners' indexes grow, although there was no live data. 0.3.0 stored nothing.
- **Cause:** An expired [key store](../key-stores.md) lost its pages, but kept its sequence, as a deleted entity does.
- **Fix:** A full compaction omits a cleared key store, and every index then drops it. The name's next store
  [starts with a higher sequence](../key-stores.md#forgetting-a-name), so that no reader takes an old commit for a new one.
- **Costs:** A key store's sequence takes 6 bytes instead of 1. A partition whose oldest layer has a cleared store is compacted once more, a retention window later.
  The change feed no longer reports a lost segment that held only commits of key stores; `pindb archive verify` does, unless a reset of each store follows.
- **Tests:** `an_expired_key_store_leaves_no_index_entry`, `the_key_store_of_a_forgotten_name_continues_with_a_higher_sequence`, and the archive's `key_stores.rs`.
