# A timed-out attempt wrote through a lazily created helper

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A step's final write committed twice if an earlier step had created or imported the function that wrote.
- **Cause:** 2cc78966 took each function of another attempt for a queued job, and permitted its writes.
- **Fix:** Attempts are no longer [authors](../function-authors.md#attempts-as-authors-tried-and-removed). No code in the context of a timed-out attempt can write.
- **Test:** `an_overdue_attempt_cannot_write_through_a_helper_of_another_step`
- **Cost:** A queue's job that starts at the end of such an attempt again cannot write before its first await.
