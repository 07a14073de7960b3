# A large key store keeps erased results

- **Found by:** the model that lowered the size up to which a key store is copied.
- **Symptom:** 600 KB of results of keyed reads stayed in the bucket after `deleteAll()` or a deletion. They were erased while that size was 8 MiB.
- **Cause:** The first commit takes over a key store only up to 256 KiB, and neither operation erases a larger one.
- **Fix:** Open; none was attempted, for lack of time.
- **Test:** the case `large_key_store_keeps_results`, which is expected to fail.
