# A caught constraint error in Drizzle ended the other calls

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** Each refused insert in a transaction ended the instance's other calls halfway, although the application changed no field.
- **Cause:** Drizzle fills a cache of column names, which the search of 2cc78966 took for a changed field.
- **Fix:** [The mechanism is removed](../change-stamps.md#removal).
- **Test:** `timer_outlives_a_caught_rollback_whose_callback_has_changed_a_field`, `transaction_that_resumes_no_code_undoes_only_storage`
- **Cost:** A busy instance keeps the flag of a rolled-back transaction again.
