# A batch is reordered while a deploy holds its class

- **Found by:** a model that tested batches and had not written it.
- **Symptom:** A deploy edited a migration of a class without entities. The 40 calls of a batch that arrived meanwhile committed in a shuffled order.
- **Cause:** Each call waited on a `watch` channel, which wakes its receivers in a random order.
- **Fix:** Held requests wait in a fair queue for each entity, which later arrivals join until it is empty. Each leaves it after its first poll has queued it at the entity. The entity's own deferred jobs would have kept the order too, but would count as the work that the deploy waits for.
- **Test:** `requests_start_in_order_also_if_they_arrive_after_the_release`.
