# A deploy deadlocked two entities that call each other

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** Both stopped for 20 s, and then one call failed after a partial commit.
- **Cause:** Only the first deferred job was reconsidered when the old code began to await an entity.
- **Fix:** Every deferred entity call is reconsidered, and moves to the front with the earlier calls of its stream.
- **Test:** `old_code_accepts_a_deferred_entity_call_once_it_awaits_an_entity` in crates/runtime/tests/runtime/handover.rs.
