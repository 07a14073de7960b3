# A move while the object store refused puts stopped reads

- **Found by:** a model that tested faults of the object store and had not written that code.
- **Symptom:** Cached entities answered 503 until puts succeeded again.
- **Cause:** The preparation of a move sent no put.
- **Fix:** The owner closes a partition only right after a successful put.
- **Test:** `partitions_return_home_only_once_puts_succeed`; the case `move_while_store_refuses_puts_stops_reads`.
