# An imported timer shared its id with a new one

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After an import to a new name, `pindb message discard --id` deleted two timers.
- **Cause:** An id is the first position of its message. The import kept ids that the entity had not reached.
- **Fix:** It gives those messages, timers included, new positions and ids, in steps that fit the commit limit.
- **Test:** `an_imported_timer_shares_its_id_with_no_later_message`.
