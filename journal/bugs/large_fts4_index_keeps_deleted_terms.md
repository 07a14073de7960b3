# A large full-text index can keep deleted terms (open)

- **Found by:** the model that wrote [the erasure of terms](known_deleted_fts_terms_stay_in_bucket.md).
- **Symptom:** The terms of a deleted row stay in the database and the bucket until the index is merged.
- **Cause:** FTS3, FTS4 and `contentless_delete` cannot erase a term in place. FTS5 can, but a bulk deletion from a large index would
  exceed the commit limit with either method.
- **Fix:** None. A merge for every deleted row would make each update as large as the index. FTS3 stores all rows of a term in one record, so
  an edit in place would rewrite most of an index of ordinary text, and a contentless table does not know a row's terms. Merges in later
  commits would work, but a new owner must find the entities that need one, and an entity's metadata has no field for that.
- **Test:** The case `large_fts4_index_keeps_deleted_terms`, as an expected failure.
