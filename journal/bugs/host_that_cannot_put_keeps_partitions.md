# A host whose puts failed kept its partitions

- **Found by:** a model that tested the core under faults and had not written that code.
- **Symptom:** Its writes got 429 once the archive lag had reached its bound.
- **Cause:** The host probed the object store only with reads.
- **Fix:** At protocol version 3 it also probes with puts. Its relays take over only if their own puts succeed.
- **Test:** `relays_recover_the_log_of_an_owner_whose_puts_fail_only_if_their_own_succeed`; the case `host_that_cannot_put_keeps_partitions`.
