# A large full-text index can keep deleted terms

- **Found by:** the model that wrote [the erasure of terms](known_deleted_fts_terms_stay_in_bucket.md).
- **Symptom:** The terms of a deleted row stay in the database and the bucket until the index is merged.
- **Cause:** FTS3, FTS4 and `contentless_delete` cannot erase a term in place. FTS5 can, but a bulk deletion from a large index would
  exceed the commit limit with either method.
- **Fix:** A deletion sets a flag in the commit's metadata, and the owner merges the index [in later commits](../background-purge.md).
- **Test:** crates/storage/tests/storage/purge.rs, crates/runtime/tests/runtime/purges.rs and tests/end_to_end/erasure.rs.
