# A cold start on a throttled object store does not finish (open)

- **Found by:** a model that checked changed tests, in the fleet simulation. It has not been shown on real processes.
- **Symptom:** With `pindb-fleet-simulation --hosts 24 --sites 8 --store-gets-per-second 110`, 329 partitions have no owner after 300 s, and claimed partitions are handed over because they cannot be opened. 0.3.0 takes 4.8 s. [More figures](../changed-tests.md#earlier-changes).
- **Cause:** Not established. An early build of 0.4.0, with epoch records but without progress records, fails too. By the code, a partition's first claim now reads its epoch record twice, in `create_partition_manifest` and in `raise_epoch_record`, where 0.3.0 sent only a put. A refused read repeats the claim, which then reads more.
- **Tried:** No fix. Creating a first record without reading it, and retrying only the failed step, are untested ideas.
