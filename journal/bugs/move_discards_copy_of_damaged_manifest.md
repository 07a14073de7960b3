# A move discarded the owner's copy of a damaged manifest

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A partition with a damaged manifest was split or moved. Its entities got 503 for good, and nothing appeared under `manifest-copies/`.
- **Cause:** Only the partition's maintenance saved the copy, and closing the partition ends that.
- **Fix:** [A replica](damaged_manifest_is_unrecoverable.md) now repairs the manifest. Where none does, the failing release or split saves the copy.
- **Test:** `a_move_saves_the_owners_copy_of_a_manifest_that_no_replica_repairs`.
