# A slow first bucket blocked cold reads

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** With bodies at 20 kB/s, a 6 MB entity answered 504 for 40 s after a failover.
- **Cause:** Only the headers of a response were hedged.
- **Fix:** [Q9](../lagging-buckets.md): a slow or failed body continues on another bucket. In one run that failover took 0.7 s.
- **Cost:** A slow download has a few duplicates of 64 KiB or more.
- **Test:** `a_slow_or_stalled_body_continues_on_another_bucket` and `a_download_over_a_slow_link_completes_with_few_duplicates` in crates/archive.
