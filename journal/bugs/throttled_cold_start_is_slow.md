# A cold start on a throttled object store is slow (fixed in part)

- **Found by:** a model that checked changed tests, in the fleet simulation. It has not been shown on real processes.
- **Symptom:** With `pindb-fleet-simulation --hosts 24 --sites 8 --store-gets-per-second 110`, 329 partitions had no owner after 300 s. 0.3.0 takes 4.8 s.
- **Cause:** A partition's first claim read its epoch record twice, before and after the manifest's put. A refused second read repeated the claim, which then read more.
- **Fix:** The first claim creates the record without the second read. That run now takes 15.8 s.
- **Still open:** It stays slower than 0.3.0, and does not finish at 55 GETs a second. [The figures](../changed-tests.md#earlier-changes). The first read detects a deleted manifest, and so stays.
- **Test:** `cold_start_finishes_on_a_throttled_object_store`.
