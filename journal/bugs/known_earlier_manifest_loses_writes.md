# An earlier partition manifest lost writes

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** A manifest from before a failover was put back, and reads lacked later writes.
- **Cause:** Any well-formed version was accepted.
- **Fix:** Claims and readers compare the epoch and the replay start with the [epoch record](missing_child_manifest_rolls_back.md).
- **Test:** `a_manifest_from_before_a_checkpoint_failover_or_split_is_reported`; the case `known_earlier_manifest_loses_writes`.
