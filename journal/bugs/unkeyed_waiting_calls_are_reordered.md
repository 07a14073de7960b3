# Calls without a key were reordered by a slow failover

- **Found by:** a model that tested the fixes for slow object stores and had not written them.
- **Symptom:** An owner is killed while the store fails for 3 s. Calls without an idempotency key then ran after later ones, such as call 0 after call 29.
- **Cause:** Each waiting call retried the dead owner every 250 ms. If the route changed during such an attempt, a call without a key
  had to wait for its outcome, while later calls resumed. [The earlier fix](waiting_calls_reordered_by_failover.md) orders only calls that are not in flight.
- **Fix:** After one attempt has found the owner unreachable, such a call tests it with an empty read, which a route change ends at once. A call whose first attempt is
  still in flight can be overtaken. The case had 25 inversions in 4 failovers before, and 2 in 28 afterwards. Those two swapped neighbors that were sent 60 ms apart on separate
  connections, in one run at a load average of 245. Whether the node received them in their order is unknown.
- **Cost:** One more round trip if the same owner becomes reachable again.
- **Test:** `calls_without_a_key_keep_their_order_while_a_failover_waits_for_the_object_store`.
