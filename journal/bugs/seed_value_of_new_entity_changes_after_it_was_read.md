# A new entity's generated value changes after it was read

- **Found by:** a model that tested migrations and had not written it.
- **Symptom:** A migration seeded a key with `randomblob()`. Each turn before the first write saw another key.
- **Cause:** The migrations ran again for each job, and only a write stored their result.
- **Fix:** If they have used the time or a random value, the first statement of application code or of a client commits them. A generator seeded by the name would not cover the time, and a cached result would not survive a failover. The functions count their calls, so a column's default alone does not matter.
- **Cost:** In such a class, a read of the database creates the entity, also a read-only one and one after a deletion.
- **Test:** `a_value_that_a_migration_has_generated_is_stored_before_it_is_read`.
