# The example's reports omitted old sales

- **Found by:** a model that tested the example and had not written it.
- **Symptom:** A first run after the retention window lacked a sold seat.
- **Cause:** The program started at the earliest retained change, with no earlier state.
- **Fix:** A run without a cursor lists and loads every flight and fare bucket. A gap in an entity's sequences loads it again.
- **Test:** `test_the_examples_reports_cover_changes_without_events`.
