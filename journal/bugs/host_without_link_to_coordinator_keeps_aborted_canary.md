# A host without a link to its coordinator missed an abort

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** After an abort on that coordinator, the host committed the aborted code for minutes. A token's revocation had the same delay.
- **Cause:** Both the announcement and the published version came over that link, and the host reads the bucket only every 300 s.
- **Fix:** The changing node has three other nodes pass the version on to each node that has not replied.
- **Cost:** Such a command takes up to 1 s longer while a node is unreachable.
- **Test:** `a_revocation_reaches_a_node_without_a_link_to_the_revoking_one` in tests/end_to_end/deployments/faults.rs.
