# A restore by time trusted the times of version 0.2.0

- **Found by:** a model that tested restores and had not written it.
- **Symptom:** It included a later commit from a host whose clock was behind.
- **Cause:** Nothing distinguished a host's own time from cluster time.
- **Fix:** An upgrade or fork from 0.2.0 stores `upgrade-time`. An earlier target is refused, with the sequences that the stored times suggest. It costs two GETs. An upgrade that 0.3.0 completed left no such time, and remains undetectable for one retention window.
- **Test:** `a_restore_to_a_time_before_the_upgrade_to_cluster_time_is_refused`; the case `known_restore_by_time_of_previous_release`.
