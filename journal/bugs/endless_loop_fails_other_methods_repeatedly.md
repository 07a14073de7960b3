# Each endless loop of an async method failed other entities' calls

- **Found by:** a model that tested the limits and had not written them.
- **Symptom:** A method that looped after an `await` reset the busy instances of its isolate, again in each entity that called it.
- **Cause:** The pool remembered only the interrupted entity, and let others join that entity while it awaited.
- **Fix:** Partial. For an hour after a handler was interrupted, its busy instances share isolates only with those of such handlers. An isolate for each would cost 411 KB and a start for each concurrent call,
  so one bad input could overload a popular method. The first loop on a host [still fails its neighbors](../../docs/known-issues.md): nothing marks it in advance, and interrupted code leaves module state half updated.
  So do the Worker's requests, which have one handler, and a call that reaches an instance that is already busy.
- **Test:** `a_method_that_was_interrupted_once_fails_no_other_method_in_any_entity` in crates/javascript/tests/javascript/shared_isolates.rs.
- **Cost:** During that hour, an idle instance that alternates between that handler and others can start again in another isolate.
