# A loop over `kv.list()` exceeded the CPU limit

- **Found by:** a model that tested the fix of [kv_list_yields_deleted_entry](kv_list_yields_deleted_entry.md) and had not written it.
- **Symptom:** A loop over 600,000 entries failed with `limit_exceeded`. Version 0.3.0 finishes it.
- **Cause:** That fix ran one query for each entry.
- **Fix:** The iterator reads ahead in batches that double up to 128 rows or about 256 KiB. A write, the rollback of a savepoint or a new turn discards the batch, and the next one has one row.
- **Cost:** A loop that writes in each iteration still runs one query for each entry.
- **Test:** `key_value_iteration_reads_ahead_only_until_storage_changes`.
