# A failover right after a deletion forgot its keys

- **Found by:** the model that wrote key stores.
- **Symptom:** With `archive.retention_seconds` below the keys' lifetime, an owner failed between a deletion and the commit of its keys. The name got no request
  within the retention window. Its keyed calls then got 503 for 10 minutes, and a later retry was applied again.
- **Cause:** Only a request made the next owner read the keys from the entity's history. The same followed a refusal of that commit, and a deletion during an upgrade.
- **Fix:** With a short retention, an owner checks each recent deletion when it opens the partition, and every 8 s until the keys are stored.
- **Not done:** Storing the keys before the deletion, which would then wait for the object store, and fail on a damaged database.
- **Limit:** The history is the only copy until then. If no owner can both read it and commit before it expires, unknown keys are still refused for 10 minutes.
- **Cost:** With a short retention, a new owner restores the key store of each entity that was deleted within the window, two at a time for each partition.
- **Tests:** `a_failover_right_after_a_deletion_keeps_the_keys_with_a_short_retention`, `the_keys_of_a_deletion_are_stored_without_a_request_once_that_is_possible`.
