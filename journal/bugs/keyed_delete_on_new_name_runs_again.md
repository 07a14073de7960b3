# A keyed deletion on a new name ran twice

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** The retry of a keyed `kv.delete` or `deleteAlarm()` on a name that was never written removed a value or alarm that another call had stored since.
- **Cause:** Only an SQL write statement made a new name store its idempotency key, and these operations ran none.
- **Fix:** They record a requested write in the transaction, which counts as a `DELETE` that matches no row does.
- **Test:** `a_keyed_deletion_on_a_new_name_stores_its_key` in crates/javascript/tests/javascript/outcomes.rs.
