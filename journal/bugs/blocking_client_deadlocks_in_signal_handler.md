# A blocking Python client deadlocked in a signal handler

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A handler that called the client during the submission of another call never returned.
- **Cause:** It waited while holding the submissions' lock, or relied on a wakeup that the interrupted call had not scheduled yet.
- **Fix:** Submissions take no lock, and a wakeup is skipped only once another has been scheduled. A finalizer on the client's own thread gets an error.
- **Test:** `test_a_call_can_interrupt_the_submission_of_another_at_any_line`.
