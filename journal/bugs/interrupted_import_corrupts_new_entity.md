# An interrupted import corrupted a new entity

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** A waiting call committed to a file without internal tables.
- **Cause:** Staged pages counted as a database until the header was read.
- **Fix:** Opening a store reads the header first.
- **Test:** none in the suites yet; the case `interrupted_import_corrupts_new_entity`.
