# A restore by time trusted the times of version 0.2.0

- **Found by:** a model that tested restores and had not written it.
- **Symptom:** It included a later commit from a host whose clock was behind.
- **Cause:** Nothing distinguished a host's own time from cluster time.
- **Fix:** An upgrade or fork from 0.2.0 stores `upgrade-time`. An earlier target is refused, with the sequences that the stored times suggest. It costs two GETs. An upgrade that 0.3.0 completed left no such time, so it is inferred from retained segments whose writer has no boot record. A fork by 0.3.0 deleted those records, and is treated alike.
- **Test:** `a_restore_to_a_time_before_the_upgrade_to_cluster_time_is_refused`, `an_upgrade_that_recorded_no_time_is_inferred_from_the_boot_records`; the case `known_restore_by_time_of_previous_release`.
