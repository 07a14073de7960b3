# A split during an outage of the object store stopped its partition

- **Found by:** a model that tested faults of the object store and had not written that code.
- **Symptom:** Every entity of the partition answered 503.
- **Cause:** The partition was closed before any request to the object store.
- **Fix:** The owner first archives its log, and needs a successful put and read.
- **Test:** `a_partition_is_split_only_once_puts_succeed`; the case `split_during_store_outage_stops_partition`.
