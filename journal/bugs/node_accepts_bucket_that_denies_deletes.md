# A node accepted one of three buckets that denied deletes

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** Erased data stayed there, and no alert fired.
- **Cause:** Only the operator's command checked the capabilities, with its own credentials. A deletion discarded the third bucket's error.
- **Fix:** Each node checks each bucket at its start and after a failed deletion. It excludes and reports one that fails, and refuses to start with
  two. A converting node is prepared only once all three pass.
- **Cost:** A start sends about ten more requests to each bucket.
- **Test:** `a_bucket_that_denies_deletes_is_excluded_and_two_are_refused` in crates/archive.
