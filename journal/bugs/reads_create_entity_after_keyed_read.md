# An entity call after a keyed read created the entity

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** After a keyed read that had awaited, a later call's entity call made a never-written name exist.
- **Cause:** That entity call could deliver the keyed call's work, and the only way to store the key first was to create the entity.
- **Fix:** The key is in the [key store](../key-stores.md), whose commit every later output waits for.
- **Test:** `an_entity_call_after_a_keyed_read_creates_no_entity`, whose predecessor asserted the creation; the case passed on a cluster.
