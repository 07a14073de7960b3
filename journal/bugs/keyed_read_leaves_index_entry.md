# A keyed read of a new name leaves an index entry (open)

- **Found by:** the model that wrote key stores.
- **Symptom:** Keyed reads of ever new names make the bucket and the owners' indexes grow, although there is no live data. 0.3.0 stored nothing.
- **Cause:** An expired [key store](../key-stores.md) loses its pages, but keeps its sequence, as a deleted entity does.
- **Not tried:** Removing the entry. The name's next read would restart the sequence, which the archive's replay does not allow. Without key stores, [a retry can delete acknowledged rows](failover_forgets_key_of_read.md).
- **Test:** `an_expired_key_store_leaves_no_index_entry` is expected to fail.
