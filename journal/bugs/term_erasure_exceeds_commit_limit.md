# The erasure of full-text terms exceeded the commit limit

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** A transaction that inserted 115 MB and deleted 300 rows of an FTS5 table got 413.
- **Cause:** Erasure in place had a budget of 64 MiB, whatever the transaction had written. Nor did storage know a lower
  `log.max_commit_mib`.
- **Fix:** Erasure in place also has to fit in what remains of the log's limit. Where a count of written pages leaves too little, their
  deltas are measured: a count alone would keep the terms in any transaction that deletes or updates 128 MiB of pages.
- **Second fix:** Writes that followed the deletion could still exceed the limit, because FTS5 erased at the next savepoint. After a
  transaction's first 64 terms, it now writes delete markers, and the commit erases each marker with its entries while the limit allows.
  Those 64 terms can take 1/512 of the limit; deferring them too would add a segment to every small deletion. Both paths now remove all
  entries of a term and row, since a row that was updated with markers otherwise kept its terms after its deletion. A separate allowance for
  erased pages was rejected: a commit could then have 192 MiB, whereas the log admits at most 170 MiB.
- **Cost:** A deferred term takes three lookups instead of one. With 50,000 rows of 50 words, deleting one row takes 12 to 13 ms instead of 8 to
  12 ms, and deleting 50 takes 540 to 660 ms instead of 180 to 240 ms (medians of three alternating runs of debug builds on a busy machine).
- **Test:** `a_deletion_after_a_large_write_commits`, `a_large_write_after_a_deletion_commits`, `a_deletion_fits_the_commit_limit_of_the_log`
  and the tests of deferred erasure, in crates/storage/tests/storage/full_text_erasure.rs.
- **Since 0.5.0:** [Background purges](../background-purge.md) replace this fix and its tests.
