# A paused process of an earlier build joined an upgraded cluster

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** Writes through it were applied and answered with `internal`.
- **Cause:** It registered after the version had risen, and peers accepted any version.
- **Fix:** Peers refuse a process below the cluster's version, and replace the boot id in its registration, so that it exits.
- **Test:** `refuses_a_process_below_the_cluster_version`; the case `previous_release_joins_upgraded_cluster`.
