# A standby's stalled disk blocked a failover

- **Found by:** two models that tested placement and had not written it.
- **Symptom:** The standby claimed its partitions, and calls to them timed out for as long as its disk's writes or reads hung.
- **Cause:** Reads of the disk cache had no timeout, and a blocked write held the lock of an entity's prepared pages.
- **Fix:** [An operation fails after 1 s](../stalled-disks.md), and the data comes from the object store. A failed write leaves its pages in memory, and a failed deletion is repeated. The standby reports the stall, so its owners replace it.
- **Test:** `a_takeover_reads_the_object_store_while_reads_of_the_disk_hang`, `timeouts_of_the_disk_cost_no_prepared_pages_and_leave_no_files` and `standby_with_a_stalled_disk_restores_from_the_archive`.
