# A superseded node exited while its successor was stopping

- **Found by:** `pindb chaos --scenario duplicate-id`, once, at a load average of 300.
- **Symptom:** Three restarted nodes exited with status 3, because their duplicate "may still run", although each duplicate was killed.
- **Cause:** The node probed its successor's port once. The injector restarts the original without waiting for the duplicate's exit, and a killed process
  accepts connections until the kernel has closed its sockets. An operator who stops one process and starts the other has the same race, and
  `deploy/pindb.service` does not restart after status 3.
- **Fix:** The node repeats the probe for 10 s. The condition for its start is unchanged, and so is the injector.
- **Rejected:** A wait without a limit. A forgotten machine would take the id at the next restart of its replacement.
- **Cost:** The refusal takes 10 s. Under a supervisor that ignores status 3, the superseded process probes for more of the time, and so is more likely to hold
  the id during a restart of its successor.
- **Test:** `a_superseded_node_waits_for_the_exit_of_its_successor`.
