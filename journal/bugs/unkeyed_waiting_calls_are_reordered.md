# Calls without a key are reordered by a slow failover (open)

- **Found by:** a model that tested the fixes for slow object stores and had not written them.
- **Symptom:** An owner is killed while the store fails for 3 s. Calls without an idempotency key then run after later ones, such as call 0 after call 29.
- **Cause:** Probably, each waiting call retries the dead owner every 250 ms. If the route changes during such an attempt, a call without a key
  must wait for its outcome, while later calls resume. [The earlier fix](waiting_calls_reordered_by_failover.md) orders only calls that are not in flight.
- **Fix:** None was attempted, for lack of time. The calls are concurrent, so no answer is wrong.
- **Test:** the case `unkeyed_waiting_calls_are_reordered`.
