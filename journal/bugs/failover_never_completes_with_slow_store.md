# A failover never completed with a slow object store

- **Found by:** a model that tested faults of the object store and had not written that code.
- **Symptom:** With a tail of 60 MB and 5 MiB/s, the store received 515 MB and completed no upload.
- **Cause:** Every relay uploaded the tail, with duplicates, and each upload timed out while it progressed.
- **Fix:** As for `slow_store_uploads_never_complete`. Large uploads are duplicated only on an idle link, a recovery without a prepared tail starts with one upload, and a recovery ends once another has closed the log.
- **Test:** `transfers_complete_at_any_bandwidth`, `a_long_outage_does_not_delay_the_uploads_after_it`; the case `failover_never_completes_with_slow_store`.
