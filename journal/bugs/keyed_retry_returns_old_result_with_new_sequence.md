# A retry returned an old result with a new sequence

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** The retry of a keyed read of a new name returned the first result with the entity's current sequence.
- **Cause:** A result that was kept in memory had no sequence.
- **Fix:** It is kept as a complete row, and stored with its own sequence.
- **Test:** `overlapping_reads_of_a_new_name_store_nothing_and_keep_their_sequence`; the case
  `keyed_retry_returns_old_result_with_new_sequence`.
