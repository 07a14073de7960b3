# A planned move started a slow message and stopped it

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** A message of 3 s was `stopped` halfway by a drain that would have held the same call back.
- **Cause:** All messages of a class shared one mean duration.
- **Fix:** Each message of a delivery is admitted by the mean of its own method, and then gets the whole timeout.
- **Test:** `a_drain_starts_a_message_only_if_its_own_method_is_known_to_be_short`
