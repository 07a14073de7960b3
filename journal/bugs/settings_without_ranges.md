# Most numeric settings had no range

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** A huge `cluster.heartbeat_ms` aborted the node, and `relay.protocol.max_unsynced_mib=0` was accepted.
- **Cause:** Only `http`, `node` and `log` were validated, and no maximum was checked.
- **Fix:** Every integer has a maximum that follows from its unit. The settings with which a node cannot work at 0 must be
  positive.
- **Test:** `a_number_outside_its_range_is_refused`.
