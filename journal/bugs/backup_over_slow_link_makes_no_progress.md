# A backup over a slow link stored nothing

- **Found by:** a model that tested faults of the object store and had not written that code.
- **Symptom:** At 4 MiB/s the destination held under 1 MiB after 85 s.
- **Cause:** Sixteen concurrent uploads all exceeded their own timeouts.
- **Fix:** As for `slow_store_uploads_never_complete`. Each page of a listing also has its own timeout and retries.
- **Test:** `transfers_complete_at_any_bandwidth`, `a_long_outage_does_not_delay_the_uploads_after_it`, `a_listing_outlasts_slow_empty_pages_and_repeats_only_the_page_that_failed`; the case `backup_over_slow_link_makes_no_progress`.
