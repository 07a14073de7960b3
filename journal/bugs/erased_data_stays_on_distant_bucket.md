# Erased data stayed on a distant bucket

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** A bucket with 150 ms more latency kept a deleted entity for good after an outage.
- **Cause:** A listing waited for the third bucket for two hedge delays, which follow the second fastest, so garbage collection never saw that
  bucket's objects.
- **Fix:** Listings and absent reads of immutable objects [wait for the third bucket](../lagging-buckets.md).
- **Cost:** Those requests take as long as the slowest bucket, up to 5 s.
- **Test:** `listings_and_reads_of_immutable_objects_wait_for_a_distant_bucket` and `a_hanging_bucket_delays_only_the_first_listing` in
  crates/archive.
