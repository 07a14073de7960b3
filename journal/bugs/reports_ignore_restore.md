# The example's reports ignored a restore

- **Found by:** a model that tested the example and had not written it.
- **Symptom:** After a restore of a flight, `reports.py` listed the wrong passenger.
- **Cause:** A restore, an import and SQL are commits without events, and the program applied only events.
- **Fix:** After such a commit it loads the entity's rows, and skips the changes up to their sequence. Revenue is kept for each fare bucket, so that a difference can be recorded.
- **Test:** `test_the_examples_reports_cover_changes_without_events`.
