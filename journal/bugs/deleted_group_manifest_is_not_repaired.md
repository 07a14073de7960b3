# A deleted group manifest was not repaired

- **Found by:** a model that tested the replicas and had not written them.
- **Symptom:** Running nodes did not repair a deleted or overwritten group manifest within 20 s, although one restarted. `pindb archive verify` failed until the replica was copied, and the finder's backup failed too. The same was reported for a closed log's deleted manifest, but did not reproduce in three runs after a failover.
- **Cause:** A repair starts only from a read that finds the damage. Nodes keep the groups in their directory, and a starting host reads only the default group and its own site's.
- **Fix:** The first running node reads each group's manifest every 10 s, except in an overload. It takes the groups from its directory and from one listing of their
  replicas, which shows a group whose site is down after a restart. The same read gives a group from before protocol version 3 its first replica.
- **Cost:** One GET for each group every 10 s, in the whole cluster.
- **Limit:** A group's manifest has no record, so a rollback is not detected. Its only change is `is_initialized`, which a starting host sets again.
- **Test:** `testing/fleet-simulation/tests/scenarios/group_manifests.rs`, `maintenance_gives_a_manifest_from_before_the_upgrade_a_replica_once`.
