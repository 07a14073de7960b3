# Loading the alarms of dormant entities read their databases

- **Found by:** a model that tested dormant entities and had not written it.
- **Symptom:** An idle host with a budget of 512 MiB reached 1,180 MiB when it opened a partition.
- **Cause:** For an entity with snapshots in two layers, the latest one was found by decoding both, for 256 entities at once.
- **Fix:** A lookup reads the table of names if the snapshot's block exceeds 128 KiB. Always reading that table was rejected: merges look keys up in hash order, so each batch would read most of it.
- **Test:** `the_alarms_of_large_dormant_entities_are_loaded_without_their_snapshots`.
