# A pragma outlives the instance of its call

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A stateless method turned foreign keys off, and was rolled back. They stayed off, so later calls stored orphan rows.
- **Cause:** All instances per call of an entity shared one connection state.
- **Fix:** Each of their turns begins with the defaults, and `setContext` switches the pragmas with the handler.
- **Test:** `pragma_ends_with_the_instance_of_its_call`, `concurrent_calls_keep_their_own_pragmas`; `random_programs`.
- **Cost:** One assignment in each turn of such a class.
