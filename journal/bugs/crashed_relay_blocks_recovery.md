# A relay's crash beside two lost relays needed an operator

- **Found by:** a model that tested failovers and had not written them.
- **Symptom:** The owner and two relays were killed for good, and a third relay restarted with its disk. The entity answered 503 until an operator confirmed that disk.
- **Cause:** Every restarted relay counted as a possible snapshot, although `pindb-exit` had recorded the end of the run on that disk.
- **Fix:** A relay whose disk has the recorded boot's [exit record](../exit-records.md) answers as running.
- **Test:** `a_crashed_relay_needs_no_operator_after_the_loss_of_two_others`, and `third_relay_crashes_twice_while_the_owner_and_two_relays_are_destroyed` in the simulation.
