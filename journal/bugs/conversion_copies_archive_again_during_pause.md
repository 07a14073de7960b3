# A conversion copied the archive again during its pause

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** With a distant second bucket, the pause took 4.6 to 9.4 s for 16 MB.
- **Cause:** The listing omitted that bucket, so each copied object seemed to have one copy.
- **Fix:** [The listing waits for it](erased_data_stays_on_distant_bucket.md). In one run the pause took 1.2 s, and copied nothing again.
- **Test:** `a_conversion_copies_nothing_twice_to_a_distant_bucket` in crates/archive.
