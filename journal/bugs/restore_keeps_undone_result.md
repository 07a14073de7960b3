# A retry reported a write that a restore had undone

- **Found by:** a model that read the change and had not written it.
- **Symptom:** After a restore, the retry of an undone booking got its first result. So did a call with the result `null` after an import.
- **Cause:** The [attempt](retry_does_not_get_first_result.md) to give every retry its first result copied the results of the replaced database.
- **Fix:** Those keys are copied without results again, and a restored state keeps its own rows. A restore into the middle of a call therefore gives
  `call_interrupted`, which a tester had reported against the undone rule as `restore_into_call_erases_result`.
- **Test:** `a_replacement_keeps_the_keys_of_the_old_database`, `a_replacement_erases_the_result_null_of_a_call_that_it_undoes`.
