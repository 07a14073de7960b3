# A damaged manifest was unrecoverable

- **Found by:** a model that compared the promises and had not written pindb ([GP6](../promise-gaps.md)).
- **Symptom:** A partition's manifest was overwritten while its owner was down. Its entities got 503 until a version from the bucket or a backup was put back.
- **Cause:** The bucket had one copy of each manifest.
- **Fix:** Each version of a partition's, log's or group's manifest gets a [replica](../../docs/internals/archive.md#damaged-manifests) before its conditional put.
  The replica with the highest version is therefore the last applied put, or a pending one on top of it, which R11 lets apply at any time. A node puts it
  back with the damaged object's ETag as the precondition. It refuses if two such replicas reach the record, or if one is unreadable.
  The flag `is_replicated` in the manifest obliges every later writer, also one that has not yet seen protocol version 3.
- **Rejected, without being built:**
  - A rebuild from layers and segments. They do not show which layers were recorded, or where a released epoch's range ends.
  - A copy after the put or beside it, or within the epoch record. It adds no latency, but a crash leaves it one version behind without any sign, while
    garbage collection prunes the logs by the later version.
  - One replica with a fixed name. It needs a read and a conditional put, and so becomes a second arbiter between writers.
  - A replica before the first put too. A creation that loses to a manifest of 0.3.0 would leave an empty partition as the latest replica.
- **Cost:** One more put and one delete for each change, and a listing for each 32nd. At 208 writes/s, `costs_stay_bounded_after_hours_of_segments` counts
  2.96 instead of 2.08 puts per 1,000 writes. The put is in series, so a failover waits for two more. In `pindb-fleet-simulation --hosts 48 --sites 8`,
  patched to write records and replicas, a lost host's entities were served after 0.80 to 0.88 s instead of 0.72 to 0.82 s (three seeds).
- **Simulation:** `pindb-simulation --manifest-damage --seed 1000 --count 300` overwrote 19,537 manifests beside the other faults, without a violation. Nodes
  restored the exact bytes of 7,739. The simulation put 8,796 back after 3 s; it does not count how many of those no node had read.
  The other scenarios of both simulations wrote neither progress records nor replicas, [as they now do](simulation_omits_replicas.md). With both patched in, 117 of 119 passed.
  `cluster_recovers_after_an_overload_of_all_nodes` made 21.7 requests per node and second, above its limit of 20. In
  `bug_05_every_copy_is_corrupt_in_the_middle`, only two of the three random corruptions hit a relay's frames, so the recovery did not block.
- **Limit:** Segments, layers and the other manifests have no replica. Against a V3 build from before this fix, which drops the flag, only the records guard a repair.
- **Test:** `crates/archive/tests/archive/manifest_replicas.rs`, `a_damaged_manifest_is_never_repaired_to_an_earlier_version`. On a local cluster, every
  manifest of each kind was overwritten or deleted after a kill of all nodes, and every acknowledged row was read within 1.5 s of the restart.
