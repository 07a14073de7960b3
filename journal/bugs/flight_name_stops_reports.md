# A booking of the flight `.` stopped the example's reports

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** `reports.py` failed at the same change in every run. 0.3.0 passed.
- **Cause:** The cancellation created `Flight/.`, which `reports.py` tried to load, and the clients refuse that name.
- **Fix:** `book` refuses `.` and `..`, and `reports.py` skips entities with those names.
- **Test:** `test_the_examples_reports_skip_a_name_that_the_client_refuses`; "a booking of a flight that cannot exist is refused or
  cancelled".
