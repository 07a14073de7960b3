# A full disk kept a node from starting

- **Found by:** a model that tested the core under faults and had not written that code.
- **Symptom:** After a restart of all nodes, every recovery waited for that node.
- **Cause:** `last-boot.json` was written through a new file.
- **Fix:** On a full disk the file is overwritten in place.
- **Test:** `a_record_is_overwritten_in_place_only_on_a_full_disk`; the case `full_disk_blocks_cluster_restart`.
