# A move during an outage of the object store stopped partitions

- **Found by:** a model that tested faults of the object store and had not written that code.
- **Symptom:** Cached entities answered 503 until the outage ended.
- **Cause:** A successor whose reads had all failed counted as caught up, and an idle owner sent no request.
- **Fix:** Such a successor refuses the move, and the owner closes a partition only right after a successful put and read. An outage that begins between that put and the claim still stops the partition.
- **Test:** `partitions_return_home_only_once_puts_succeed`; the case `move_during_store_outage_stops_partitions`.
