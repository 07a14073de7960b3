# An interrupted import corrupted a new entity

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** A waiting call committed to a file without internal tables.
- **Cause:** Staged pages counted as a database until the header was read.
- **Fix:** Opening a store reads the header first.
- **Test:** `a_call_that_waits_during_a_failed_import_creates_a_complete_entity`; the case `interrupted_import_corrupts_new_entity`.
