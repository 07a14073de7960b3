# A key store in use filled the spill files

- **Found by:** a model that tested key stores and the fixes of durable calls, and had not written them.
- **Symptom:** After 100 MB of keyed reads of one new name, other entities' writes on a small host got 503.
- **Cause:** Only an entity's own database freed its archived pages while it was in use.
- **Fix:** A key store does so too, at its commits and in the eviction clock.
- **Test:** `key_store_in_use_frees_its_archived_pages`.
