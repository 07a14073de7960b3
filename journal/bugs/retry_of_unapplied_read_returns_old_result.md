# A retry after `not_applied` returned the first attempt's result

- **Found by:** the simulation (`--runtime`, seed 300018), run by a model that had not written the change.
- **Symptom:** A keyed read of a name that was never written passed its deadline with `not_applied`. After another call's write, its retry returned the state before that write.
- **Cause:** The result was kept in memory for retries, but only a commit marked the request as having had an effect.
- **Fix:** Keeping a result claims the request, as storing one does, so a lost response is `unknown`. The result of an abandoned request is not kept.
- **Test:** `a_read_of_a_new_name_whose_result_is_kept_is_never_not_applied`.
