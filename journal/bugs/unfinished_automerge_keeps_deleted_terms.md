# An unfinished FTS5 merge kept deleted terms

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** With default options, the term of one row that was deleted from 10,000 stayed in the bucket.
- **Cause:** An incremental merge keeps the leaves of the input segments that it has consumed, and the `_idx` keys of trimmed leaves, until
  it ends. Erasure in place edited only the copy in the output segment.
- **Fix:** A flush that erases in place also deletes those leaves and keys. The first remaining leaf gets the empty key, since FTS5's
  integrity check needs its row. Doing this in the merge would have missed indexes that an import or an earlier version left in that state.
- **Test:** `a_deletion_during_an_incremental_merge_erases_the_terms` in crates/storage/tests/storage/full_text_erasure.rs.
- **Since 0.5.0:** [Background purges](../background-purge.md) replace this fix and its tests.
