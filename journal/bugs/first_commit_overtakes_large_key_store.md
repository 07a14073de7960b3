# The first commit was confirmed before the key store's

- **Found by:** a model that tested key stores and the fixes of durable calls, and had not written them.
- **Symptom:** A keyed call on a new name returned 20 MB and wrote in `waitUntil`. After a failover, its retry wrote again.
- **Cause:** The first commit did not copy a large key store, and the log orders only the records of one key.
- **Fix:** That commit copies the keys of the store's unconfirmed commits, and all other rows if a failover could leave a store of the copied size.
  A result beyond [a limit](large_results_serialize_new_name.md) is not copied, so the entity's later jobs wait for its commit. A first commit in the same job copies only the key.
- **Cost:** A name without a database returns up to 8 MiB of results above 64 KiB, and one further such result, per round trip to the relays.
- **Test:** `a_first_commit_that_is_confirmed_before_the_key_store_has_its_keys`, `the_first_write_waits_for_the_commit_of_a_large_result`.
