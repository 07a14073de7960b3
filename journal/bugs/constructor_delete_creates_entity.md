# A constructor's DELETE made a keyed read create its entity

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** By reading the code: a keyed read of a new name created the entity if the constructor ran a `DELETE` that matched
  nothing.
- **Cause:** The fix of `fts5_insert_acknowledged_and_lost` counted such statements for the whole turn.
- **Fix:** They are forgotten when the call's handler starts, and at the end of each turn in which it waits for the constructor.
- **Test:** `a_constructor_whose_delete_matches_nothing_creates_no_entity`.
