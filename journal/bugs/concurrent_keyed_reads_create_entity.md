# Overlapping keyed reads created an entity

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** Two keyed reads that awaited a timer created the entity.
- **Cause:** Another call's timer counted as unfinished work, which made the runtime store the result.
- **Fix:** The result waits in memory, and is stored by the first transaction that writes or sends anything.
- **Test:** `overlapping_reads_of_a_new_name_store_nothing_and_keep_their_sequence`; the case
  `concurrent_keyed_reads_create_entity`.
