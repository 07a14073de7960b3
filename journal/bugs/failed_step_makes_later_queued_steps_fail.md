# A failed step made the steps behind it in a queue fail

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** With an instance per call, the later steps stored an exception if they wrote in `.then(boundMethod)`.
- **Cause:** The queue ran them in the context of the failed attempt, whose writes 2cc78966 refused.
- **Fix:** Attempts are no longer [authors](../function-authors.md#attempts-as-authors-tried-and-removed), and that refusal is gone.
- **Test:** `steps_behind_a_failed_one_in_a_queue_write`
- **Cost:** Code that outlives a failed attempt can write again.
