# Rollbacks starved a step beside progress steps

- **Found by:** a model that looked for the cause of [a related bug](sql_writes_starve_step_beside_heartbeat_steps.md) elsewhere.
- **Symptom:** With two failing calls a second, a step of 2 s started 40 times in 20 s and never finished, if its call stored another step every 200 ms.
- **Cause:** Any stored step reset the call's count of rollbacks, and ended its delay of events.
- **Fix:** Rollbacks are also counted for each pending step. After 2, 4, 8 and so on, the next run delays the events that can write until that step is stored, for up to 10 s.
- **Test:** `rollbacks_restart_a_step_only_twice_although_its_call_stores_other_steps`
- **Cost:** A step that encloses other steps causes such delays although those finish.
