# A read-only call created an entity after a keyed read

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** After a keyed read that had awaited, a read-only call's entity call created the entity.
- **Cause:** Every output counted as a possible effect of the keyed call, and so stored its key.
- **Fix:** The operations of read-only calls are no effects, and a change of a WebSocket's state stores no finished call's key. An
  entity call that is not read-only still does: the runtime cannot tell it from the flush of a batch that holds the keyed call's
  work, which a retry would repeat.
- **Fixed later:** [reads_create_entity_after_keyed_read](reads_create_entity_after_keyed_read.md).
- **Test:** `a_read_only_call_does_not_store_the_keys_of_other_reads`; the case `read_only_call_creates_entity_after_keyed_read`.
