# The verification missed manifests that a restart needs

- **Found by:** a model that tested the repair runbooks and had not written it.
- **Symptom:** With a damaged coordinator's manifest or boot id, `pindb archive verify` exited with 0, and restarted nodes never became ready. On three buckets it read one copy.
- **Cause:** It read a fixed list of manifests. One unreadable coordinator failed the discovery of all.
- **Fix:** It lists the directories and reads every manifest, and every copy on three buckets. An election replaces a damaged coordinator's manifest, with the Unix time as its term. The cron leader replaces its record. A damaged boot id counts as present.
- **Cost:** On three buckets a verification reads every stored copy, in addition to the one that it restores from.
- **Test:** `damaged_manifests_of_nodes_are_reported_and_replaced`, `a_damaged_cron_record_is_replaced`, `damage_to_any_copy_on_any_bucket_is_reported`.
