# Reading a property of a call's promise rolls back the turn

- **Found by:** a model that tested JavaScript and had not written it.
- **Symptom:** `promise.status === "fulfilled"` failed the caller with 'the result has no field "status"'.
- **Cause:** Each read of an unknown property derived a promise, which rejected without a handler.
- **Fix:** The property is a thenable that reads the field only once it is awaited.
- **Test:** `a_field_of_a_calls_promise_is_read_only_if_it_is_awaited`.
