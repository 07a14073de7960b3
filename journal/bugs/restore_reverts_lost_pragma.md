# A restore reverted the record of a lost foreign key pragma

- **Found by:** a model that checked [that record](lost_pragma_still_deletes_child_rows.md) and had not written it.
- **Symptom:** A client turns foreign keys off. The entity is restored to a commit that follows an earlier `OFF` and `ON` of that client.
  The client's `DELETE` then deletes child rows. In the opposite case its cascades are refused, although it has turned foreign keys on.
- **Cause:** The record is a row among the idempotency keys, and a restored state kept its own version of each row.
- **Fix:** The current row replaces a restored one that has no result and differs in its value or its time.
- **Cost:** A restore reads each row that both states have.
- **Test:** `a_restore_keeps_the_current_value_of_a_lost_pragma` in crates/runtime/tests/runtime/sql_differential.rs.
