# A polled alarm never finished after its own rollback

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** An alarm or a step of 7 s caught a rollback that had changed a field. A poll ended it after 5 s, each time that it started again.
- **Cause:** Events always waited 5 s for the handler of such an instance.
- **Fix:** [The mechanism is removed](../change-stamps.md#removal).
- **Test:** `timer_outlives_a_caught_rollback_whose_callback_has_changed_a_field`, `transaction_that_resumes_no_code_undoes_only_storage`
- **Cost:** A busy instance keeps the flag of a rolled-back transaction again.
