# Deleted full-text terms stayed in the bucket

- **Found by:** a model that tested erasure and had not written it.
- **Symptom:** The terms of a deleted row stayed in the current layer until the index was merged.
- **Cause:** FTS3, FTS4 and FTS5 record a deletion as a further copy of each term.
- **Fix:** SQLite reports each deleted row, and the transaction takes the cheaper of two methods. FTS5's secure deletion rewrites about 2 KiB
  for each term. Once that would pass the index's size, the remaining rows get markers and the commit merges the index. A merge resets the
  format version that secure deletion raises, and every export merges, so an export passed FTS5's `integrity-check` in SQLite 3.40.1.
  Secure deletion removed only the newest entry of a row that was indexed twice, so the deleted row matched again; it now removes all.
  [Large indexes can still keep terms](large_fts4_index_keeps_deleted_terms.md).
- **Test:** `crates/storage/tests/storage/full_text_erasure.rs`; the case `known_deleted_fts_terms_stay_in_bucket`.

Secure deletion alone was tried first: deleting 5,000 of 50,000 rows took 9.5 s instead of 0.17 s, and the rest 47.7 s instead of 0.83 s.

The cost, for rows of 50 words from a Zipf distribution, as the time of the request and the bytes of its commit. It is one run on a busy
machine, with a release build before the fix and a debug build after it, so the ratios of the times are too high.

| Table | Statement | Before | After |
|---|---|---|---|
| FTS5, 50,000 rows | Update 1 row (50 times) | 2.9 ms, 33 KB | 11 ms, 124 KB |
| | Delete 100 rows | 0.02 s, 0.13 MB | 0.42 s, 5.4 MB |
| | Delete 5,000 rows | 0.23 s, 6.5 MB | 0.62 s, 9.8 MB |
| | Update 5,000 rows | 0.36 s, 15.9 MB | 0.74 s, 16.8 MB |
| | Delete the rest | 0.86 s, 8.5 MB | 1.28 s, 0.14 MB |
| FTS4, 50,000 rows | Delete 100 rows | 0.03 s, 0.12 MB | 0.31 s, 8.2 MB |
| FTS4, 3,000 rows | Update 1 row (50 times) | 3.2 ms, 15 KB | 36 ms, 635 KB |
- **Since 0.5.0:** [Background purges](../background-purge.md) replace this fix and its tests.
