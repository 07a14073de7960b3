# A call inherited another call's depth

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A chain of one entity call was refused by the limit of 16.
- **Cause:** The depth belonged to the turn.
- **Fix:** Each handler keeps the depth of its event, and passes it with each entity call.
- **Test:** `call_keeps_its_depth_when_it_resumes_in_a_deeper_calls_turn`; the case `call_depth_inherited_from_other_call`.
