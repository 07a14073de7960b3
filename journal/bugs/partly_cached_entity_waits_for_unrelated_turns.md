# A partly cached entity waited for turns that needed no pages

- **Found by:** a model that read [the previous fix](cached_instance_takes_last_isolate.md) and had not written it, as a lead.
- **Symptom:** If the pool could not grow, calls to an entity with remote pages waited beside a free isolate for as long as cached entities kept the others busy, although the object store was healthy.
- **Cause:** A turn that may fault left the last free isolate alone, whoever held the others.
- **Fix:** It waits only if turns that may fault hold all other isolates. One isolate still remains for cached entities.
- **Remains:** While no isolate is free, such turns have the lowest priority.
- **Test:** `turns_that_may_wait_for_pages_do_not_wait_for_a_turn_of_a_cached_entity`.
