# The command could not import a WAL-mode file into a 0.3.0 owner

- **Found by:** a model that read the code after earlier fixes.
- **Symptom:** The import failed during a rolling upgrade.
- **Cause:** The command sent `checkpointed=true`, and 0.3.0 refuses unknown parameters.
- **Fix:** The command clears WAL mode in the header of its private copy, and sends no parameter.
- **Test:** `the_copy_is_one_commit_of_a_file_in_use`.
