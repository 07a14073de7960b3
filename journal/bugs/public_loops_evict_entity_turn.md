# The loops of many public addresses evicted an entity's long turn

- **Found by:** a model that reviewed the limit for each address.
- **Symptom:** Each address has its own limit on long turns, so many of them filled `host.max_threads`. An entity's turn was then the newest of its level, and got 429. Queueing a task also searched all waiting addresses.
- **Cause:** The Worker's long turns shared the levels of the entities, and each address is a handler of the fair queue.
- **Fix:** The Worker has its own levels, which are evicted first. The queue has an index of its handlers. A fixed number of buckets for addresses would have let one looping address block its bucket.
- **Test:** `endless_public_slices_neither_evict_nor_hold_up_the_long_slice_of_an_entity`, `public_slices_stay_in_their_own_levels_and_are_evicted_first`, `hundreds_of_thousands_of_handlers_take_turns`.
