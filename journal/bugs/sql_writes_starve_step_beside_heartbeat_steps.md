# SQL writes starved a long step beside progress steps

- **Found by:** a model that reviewed the previous fixes and had not written them.
- **Symptom:** A step of 12 s never finished under regular writes, if its call stored another step every 2 s.
- **Cause:** Any stored step cleared the call's grace period, so that never doubled.
- **Fix:** Each restarted step keeps its own period until its result is stored. See [the options](../instance-endings.md#long-handlers).
- **Test:** `grace_period_of_a_step_outlasts_the_other_steps_of_its_call`
- **Cost:** The period of a step that encloses other steps doubles although those finish.
