# A replacement left a manifest with one usable copy

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** With one damaged cell, the replacement of another bucket failed for good, and the partition had no owner after its next failover.
- **Cause:** The command excluded the old bucket before it read the other two, and nothing reported a damaged cell.
- **Fix:** It first reads every cell of both survivors, and names the bucket to replace first. A node that has read a damaged cell sets
  `pindb_bucket_failing`.
- **Cost:** Two more reads for each manifest.
- **Test:** `a_damaged_cell_is_reported_and_prevents_the_replacement_of_another_bucket` in crates/archive.
