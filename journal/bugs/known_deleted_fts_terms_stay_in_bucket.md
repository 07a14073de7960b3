# Deleted full-text terms stay in the bucket (open)

- **Found by:** a model that tested erasure and had not written it.
- **Symptom:** The terms of a deleted row stay in the current layer until the index is merged.
- **Cause:** FTS3, FTS4 and FTS5 record a deletion as a further copy of each term.
- **Fix:** None; each option was worse than the bug. With FTS5's `secure-delete`, on a table of 50,000 rows of 50 words, deleting 5,000 rows took 9.5 s instead of 0.17 s, and the rest 47.7 s instead of 0.83 s (one run, debug build, busy machine). Working deletions would then exceed the CPU limit of a turn. The option also makes exports unreadable before SQLite 3.42, and does not cover FTS3 or FTS4. A merge after each deletion rewrites the whole index, which can exceed the commit limit. An application can set the option itself, and its `optimize` now drops the delete markers of every merge into the oldest segment.
- **Test:** The case `known_deleted_fts_terms_stay_in_bucket`, as an expected failure.
