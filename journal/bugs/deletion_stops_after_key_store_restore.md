# A deletion did not store its keys in an uncached key store

- **Found by:** a model that tested key stores and the fixes of durable calls, and had not written them.
- **Symptom:** With a short retention, a keyed write was applied again after a move and a deletion.
- **Cause:** After the key store's restore, only a further request started to read the deleted keys.
- **Fix:** The end of that restore starts it.
- **Test:** `a_deletion_stores_its_keys_in_an_uncached_key_store`.
