# A constructor's exception ended a stored durable call

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** With an instance per call, a call that was resumed under a deploy whose constructor throws was deleted, and its remaining steps never ran.
- **Cause:** The constructor's exception was the call's answer, and so counted as the method's final error.
- **Fix:** The runtime knows whether the method has been entered, and an earlier error suspends the call. An uncaught failure of the constructor's `blockConcurrencyWhile` no longer enters the method.
- **Test:** `a_failure_of_the_constructor_does_not_end_a_stored_call`
