# The SQL shell committed half of a failed transaction

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** After a failing `RELEASE`, `ROLLBACK TO` or `BEGIN`, `COMMIT` stored the earlier statements alone.
- **Cause:** The shell reported the error itself, dropped the rest of the input and kept its buffer.
- **Fix:** The statement is buffered like any other, so the entity reports it and rolls back. The shell also reopens an expired stream.
- **Test:** `the_shell_commits_no_part_of_a_failed_transaction`; the case `sql_shell_commits_part_of_failed_transaction`.
