# A paused process could create a placement group in the old location

- **Found by:** the model that wrote the conversion, by argument.
- **Symptom:** Argued, not observed: a process with one bucket wakes after a conversion, and serves a new group that the set lacks.
- **Cause:** A manifest that does not exist cannot be fenced.
- **Fix:** A partition's first claim reads the identity after its put, and fails if that is fenced.
- **Cost:** One GET for each new partition, beside the put of its record.
- **Test:** `a_process_with_one_bucket_cannot_create_a_group_after_a_conversion` in crates/archive, and the mutation `TrustFirstClaim` of the
  conversion model.
