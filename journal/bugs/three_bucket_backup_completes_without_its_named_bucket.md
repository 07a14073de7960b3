# A backup completed without the bucket that it named

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** A rerun with a new `--prefix` and the same other buckets reported a complete backup at an empty location.
- **Cause:** Once any bucket had data, two markers sufficed.
- **Fix:** A backup and `cluster init` need all three markers.
- **Test:** `a_bucket_that_is_emptied_under_a_running_process_hides_no_object` in crates/archive.
