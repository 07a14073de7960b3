# A deploy refused an unrelated `step` method

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** A helper's `world.step(1 / 60, 10)` was refused as `ctx.step`.
- **Cause:** Each call of `step` with two arguments counted, unless its receiver was named `call`.
- **Fix:** It counts only with a literal name or an inline callback, and if the other argument can have its type.
- **Test:** `step_of_a_helper_that_renames_ctx_is_located`
- **Cost:** A renamed `ctx` with two variables as arguments is not found. `machine.step("name", variable)` is still refused.
