# A waiting read made another call's write fail

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A read-only call created a helper lazily, and waited for a lock. It got 403, and the call that wrote through the helper failed halfway.
- **Cause:** 2cc78966 took each function of a waiting read-only call for its queued job.
- **Fix:** [That refusal is gone](../function-authors.md#refusing-a-read-only-calls-job-tried-and-removed).
- **Test:** `a_helper_that_a_read_only_call_has_created_writes_for_other_calls`
- **Cost:** A read-only call's queued job can write under another call again.
