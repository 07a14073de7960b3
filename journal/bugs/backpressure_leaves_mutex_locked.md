# Backpressure left a mutex locked

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** After one refused commit, all calls that needed a mutex hung for 30 s.
- **Cause:** The refusal cancelled the holder with its `finally` block, and a waiter kept the instance alive. Version 0.3.0 reset it.
- **Fix:** A refusal of the log resets the instance, unless its turn ran only an unanswered call that has never changed a field or shared a turn.
- **Costs:** The waiting calls get `unavailable`.
- **Test:** `refusal_of_the_log_resets_an_instance_whose_lock_holder_it_cancels`.
