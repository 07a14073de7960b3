# Rollbacks starve a durable step

- **Found by:** a model that tested durable methods and had not written them.
- **Symptom:** On a shared instance, two failing calls a second restarted a payment step of 1 s indefinitely.
- **Cause:** Each rollback ends the instance with its runs, and the next run starts beside the same traffic.
- **Fix:** After 2, 4, 8 and so on rollbacks without a new step, a run delays the events that can write until it stores a step, for up to 10 s. Delaying them in every later run would stop an entity whose step is slower than that, or waits for such an event. Reads and alarm jobs go on, so that the other durable calls resume together.
- **Cost:** The entity's writing calls wait for that step. A step of more than 10 s can still starve.
- **Test:** `rollbacks_of_other_calls_restart_the_steps_of_a_shared_instance_only_twice`
