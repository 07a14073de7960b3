# A deleted entity stayed in the bucket after a split

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** Its pages outlasted 15 retention windows.
- **Cause:** An idle sibling partition kept the parent's layers.
- **Fix:** Inherited layers are compacted once they are a retention window old. Cost: one compaction for each child.
- **Test:** `a_deleted_entity_leaves_the_layers_that_an_idle_partition_has_inherited`; the case `deleted_entity_stays_in_bucket_after_split`.
