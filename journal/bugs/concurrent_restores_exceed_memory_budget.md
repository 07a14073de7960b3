# A burst of first calls exceeded the memory budget

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** With a budget of 512 MiB, 128 concurrent calls to databases of 8 MB peaked at over 800 MiB.
- **Cause:** Restores were limited by count for each partition, and not at all for busy entities.
- **Fix:** Each [restore](../restore-queue.md) reserves its blocks and image from a share of the host, until its entity has installed the result.
- **Test:** `concurrent_restores_are_bounded_by_their_bytes` in crates/runtime/tests/runtime/restore_queue.rs.
- **Cost:** Fewer large databases are restored at once, and each restore is planned twice.
