# The change feed skipped a segment that was put back

- **Found by:** a model that tested recorded requests against the promises and had not written the code.
- **Symptom:** A consumer that retried during the repair got 200 without the segment's commits, and a cursor past them.
- **Cause:** The hole came from the page's cached listing. Its check listed again, found consecutive sequences, and declared the hole empty.
- **Fix:** The check ignores segments that overlap the hole. It then fails, and the page is repeated with a new listing.
- **Test:** `repair_of_a_segment_during_a_page_causes_no_gap`; the case `segment_repair_makes_feed_skip_changes`.
