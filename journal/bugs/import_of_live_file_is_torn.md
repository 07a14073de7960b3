# An import of a file in use had half of a transaction

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** `pindb entity import` succeeded, and the entity had a transfer's credit without its debit.
- **Cause:** The command streamed the file without a lock unless a `-wal` or `-journal` file existed at its start.
- **Fix:** It always uploads a copy that SQLite's backup API makes in one step under a read lock. Holding the lock during the upload would block the file's writer for longer. Retries now send the same bytes. The cost is the file's size in `TMPDIR`.
- **Test:** `the_copy_is_one_commit_of_a_file_in_use`.
