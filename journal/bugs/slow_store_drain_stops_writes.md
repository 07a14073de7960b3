# On a slow object store, a drain stops writes for longer than in 0.3.0

- **Found by:** a model that tested drains and had not written them.
- **Symptom:** At a latency of 3 s, an entity's writes stopped for 19.4, 22.4 and 23.8 s in three runs of the case. 0.3.0 took 15.1, 15.2 and 16.3 s, so
  this is a regression. The case's limit of 18 s is 1 s above the 17 s first measured for 0.3.0.
- **Cause:** No host can commit during the upload of the last segment and the claim, which since 0.4.0 also reads and writes the epoch record.
- **Fix:** Partial. [Delaying the owner's release](slow_store_release_competes_with_claim.md) took it from 25 to 34 s down to 20 to 22 s.
  [Manifest replicas](damaged_manifest_is_unrecoverable.md) then added two sequential puts: 26.9 s in one run.
- **Tried:** Caching a manifest for 16 times its request's duration, and letting a route lookup yield the partition's lock to a claim, gave 19.5 s in one
  run. Six sequential puts remain, so the limit needs a change of the protocol. That change is not merged, since no fault simulation has run on it.
- **Left to try:** Trace the successor's requests, and start each read that follows the close during the upload of the last segment instead. Open the
  partition while the epoch record is written. That put must still precede the first commit.
- **Test:** The case `slow_store_drain_stops_writes`, an expected failure.
