# A deleted group manifest is not repaired

- **Found by:** a model that tested the replicas and had not written them.
- **Symptom:** Running nodes did not repair a deleted or overwritten group manifest within 20 s, although one restarted. `pindb archive verify` failed until the replica was copied, and the finder's backup failed too. The same was reported for a closed log's deleted manifest, but did not reproduce in three runs after a failover.
- **Cause:** Not investigated. A repair starts only from a read that finds the damage.
- **Fix:** Open; none was attempted, for lack of time.
- **Test:** the case `deleted_group_manifest_is_not_repaired`, which is expected to fail.
