# Cached instances that waited for pages took every isolate

- **Found by:** the model that [limited such turns](page_faults_stop_all_turns_of_host.md), as a lead.
- **Symptom:** While the object store stalled and the pool could not grow, calls to entities with all their pages timed out.
- **Cause:** Only a new instance left the last free isolate alone. One that had an isolate returned to it, also after an `await`.
- **Fix:** If the pool cannot grow, such an instance waits while such turns hold all other isolates. It keeps its fields.
- **Test:** `instances_that_wait_for_pages_do_not_return_to_the_last_free_isolate` and `calls_that_wait_for_pages_after_an_await_do_not_take_the_last_free_isolate`.
