# A failed script ends its foreign key pragma (open)

- **Found by:** the model that wrote the fix that causes it.
- **Symptom:** A script fails between its `OFF` and its `ON`. The same connection's `DELETE` then deletes child rows, unlike in SQLite.
- **Cause:** Such a script sets no flag, [so that other processes can cascade](failed_script_blocks_cascading_deletes.md).
- **Fix:** None. Hrana has no connection id, so that connection's requests equal those of a new process.
- **Test:** The case `failed_script_ends_foreign_keys_pragma`, an expected failure.
