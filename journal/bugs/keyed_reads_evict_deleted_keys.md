# Keyed reads evicted a deleted entity's keys

- **Found by:** a model that tested recorded requests against the promises and had not written the code.
- **Symptom:** After a deletion and 400 keyed reads, a resent write was applied again.
- **Cause:** The deleted keys and the results of reads shared one queue of 8 MiB, in which the deleted keys were the oldest.
- **Fix:** The deleted keys have a table of their own, from which nothing is evicted. Cost: such a name can use 16 MiB instead of 8 MiB.
- **Test:** `keyed_reads_do_not_evict_the_keys_of_a_deleted_entity`; the case `keyed_reads_evict_deleted_keys`.
