# A cancelled step of a `DurableObject` committed twice

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** After another call's savepoint had cancelled a durable call, a step's write was repeated, or the call ended half done.
- **Cause:** The turn committed the step's write, but the job that stores its result was discarded. A cancelled first run was not stored at all.
- **Fix:** A `DurableObject` rolls back a turn in which a cancelled handler with steps has written. A first run that another call has cancelled is stored and resumed, unless its outcome is `not_applied`. A result past the size limit is stored as that error.
- **Test:** `a_cancelled_step_of_a_durable_object_commits_once`, `a_step_whose_result_is_too_large_is_not_repeated`; the case `cancelled_durable_object_step_commits_twice`.
