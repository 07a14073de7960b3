# A reset forgot a key that it could not commit

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** A keyed call's function in a module-level queue and its retry both ran.
- **Cause:** An open libSQL transaction held the session, and the error was ignored. A refusal of the log had the same result.
- **Fix:** `reset_results.rs` answers retries from memory, and commits the keys as soon as it can. A call that the log refuses now keeps its key too, if one of its own functions is found.
- **Costs:** Such a retry gets `call_interrupted`, even if the function is harmless. A change of owner before the commit still forgets the key.
- **Test:** `reset_during_an_sql_transaction_stores_the_key_afterwards` and `reset_during_backpressure_stores_the_key_afterwards`.
