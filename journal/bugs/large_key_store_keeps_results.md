# A large key store kept erased results

- **Found by:** the model that lowered the size up to which a key store is copied.
- **Symptom:** 600 KB of results of keyed reads stayed in the bucket after `deleteAll()` or a deletion. They were erased while that size was 8 MiB.
- **Cause:** The first commit takes over a key store only up to 256 KiB, and neither operation erased a larger one. Nor did an import or a restore. A deletion
  also left a smaller store that was not cleared yet, and a first commit with `deleteAll()` copied its results.
- **Fix:** Once such a commit is confirmed, further commits of 256 KiB erase the store's earlier results. Lookups hide them meanwhile, and a refusal is retried.
- **Cost:** Those commits, which also renew the 24 hours after which the store is cleared.
- **Still open:** If the owner changes before they end, the remaining results stay until they expire. The log does not order the two databases' commits, so
  erasing first could discard results for an operation that a failover undoes. A record of the pending erasure would have to be in the entity's metadata.
- **Tests:** `the_operations_that_erase_results_include_those_in_the_key_store`; `a_failover_right_after_a_deletion_erases_the_results_in_the_key_store` is expected to fail.
