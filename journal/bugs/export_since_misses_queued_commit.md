# A series of exports missed a commit that was still queued

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** Neither of two consecutive `export-all --since` runs had a commit of 40 MB.
- **Cause:** A host reported the age of its oldest unarchived batch. A queued commit already has its commit time, but its last batch is created later.
- **Fix:** The writer keeps the append time of each queued record and of the entries of each unarchived batch, and reports the oldest.
- **Test:** `the_age_of_a_commit_includes_its_time_in_the_queue`; the case `export_since_misses_queued_commit`.
