# The erasure of full-text terms exceeded the commit limit

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** A transaction that inserted 115 MB and deleted 300 rows of an FTS5 table got 413.
- **Cause:** Erasure in place had a budget of 64 MiB, whatever the transaction had written. Nor did storage know a lower
  `log.max_commit_mib`.
- **Fix:** Erasure in place also has to fit in what remains of the log's limit. Where a count of written pages leaves too little, their
  deltas are measured: a count alone would keep the terms in any transaction that deletes or updates 128 MiB of pages.
- **Still open:** Writes that follow the deletion can exceed the limit, because FTS5 erases at the next savepoint. A fix would write delete
  markers first, keep their terms across schema changes, and erase markers and entries at the commit. It was not built: it would change how
  every deletion edits the index, to avoid a clean refusal of transactions above half the limit. Without erasure, deleted terms stay in the
  bucket, which is worse. A separate allowance for erased pages does not fit either: a commit could then have 192 MiB, whereas the log
  admits at most two thirds of `log.max_unarchived_mib`, which is 170 MiB, and that only while it is empty.
- **Test:** `a_deletion_after_a_large_write_commits`, `a_deletion_fits_the_commit_limit_of_the_log`, and the expected failure
  `a_large_write_after_a_deletion_commits`, in crates/storage/tests/storage/full_text_erasure.rs.
