# A rollback reverted an object that other entities share

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** Two entities got the same id from a counter that a module had created on first use.
- **Cause:** A field referred to the counter, so it was restored after its value had left in an earlier turn.
- **Fix:** No earlier turn is undone.
- **Costs:** Such a rollback resets the instance, which can fail waiting calls.
- **Test:** `change_of_an_earlier_turn_resets_the_instance`.
