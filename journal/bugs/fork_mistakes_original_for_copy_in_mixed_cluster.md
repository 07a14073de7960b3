# A fork took a node of the original for one of the copy

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** `pindb cluster fork` once reported "is running on this bucket" while the original ran 0.2.0 and 0.4.0. It was not reproduced.
- **Cause:** From the code: the challenge for a 0.2.0 node accepted any token version between the one it wrote and the latest. Concurrent challenges advance both buckets by random amounts, so the original's version could lie in that range.
- **Fix:** Only a version that the command has itself written or read counts as proof. After one in between, the challenge is repeated.
- **Test:** `only_a_version_that_this_process_has_seen_proves_a_shared_bucket`.
