# A key store made the first write too large

- **Found by:** a model that tested key stores and the fixes of durable calls, and had not written them.
- **Symptom:** With a commit or database limit of 4 MiB, a name's first write got 413 after 6 MB of keyed reads.
- **Cause:** The first commit copied up to 8 MiB.
- **Fix:** It copies a store of up to 256 KiB, a quarter of the lowest limit. The size cannot depend on a setting, because every later owner infers from it whether the store was copied.
- **Cost:** More entities need a second restore after a failover, and keep results that no deletion erases, until the keys expire.
- **Test:** `a_key_store_above_the_database_limit_does_not_fail_the_first_write`.
