# A field's regular expression ended the other calls

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A refused transaction that called `replace` with a field's global expression ended the instance's other calls halfway.
- **Cause:** `replace` stores `lastIndex`, which counted as [a changed field](../change-stamps.md).
- **Fix:** [The mechanism is removed](../change-stamps.md#removal).
- **Test:** `timer_outlives_a_caught_rollback_whose_callback_has_changed_a_field`, `transaction_that_resumes_no_code_undoes_only_storage`
- **Cost:** A busy instance keeps the flag of a rolled-back transaction again.
