# A cached function makes a move interrupt waiting calls

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** A waiting keyed call created a formatter that a module caches, and other entities ran it. After a planned move, all keyed calls that had waited and their retries got `call_interrupted`, although nothing was written. 0.3.0 gives them a new attempt.
- **Cause:** Since 3c22aa01 each run of a call's function in another entity counts as an effect, and an effect stores the keys of all unanswered calls.
- **Fix:** Functions are no longer traced. One that another entity runs is that entity's code, so it stores no key. A move that ends a waiting call beside a busy entity
  [stores its key again](queued_payment_repeats_after_move.md), since a repeated payment is worse than a refusal.
- **Test:** `cached_function_that_another_entity_has_run_admits_the_retry_after_a_failover`.
