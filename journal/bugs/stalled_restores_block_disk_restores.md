# Restores from a stalled object store blocked those from the disk

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After 70 calls to dormant entities during a stall of the object store, entities in the disk cache got 504. 0.5.0 served them.
- **Cause:** [Every restore of a host](../restore-queue.md) reserved memory from one FIFO pool, and held it while it waited for the store.
- **Fix:** Restores that read only the local disk have their own pool. They still need one of their partition's 32 permits.
- **Test:** `restores_from_the_disk_do_not_wait_for_a_stalled_object_store`.
- **Cost:** Restores may take 1.5 times as much memory, and those from the disk get half as much as before. Not measured.
