# A read error in a relay file ended its node at start-up

- **Found by:** a model that tested the core under faults and had not written that code.
- **Symptom:** After a restart of all nodes, every recovery waited for that node.
- **Cause:** Any I/O error of the replay was fatal.
- **Fix:** The node starts without the relay role and answers as a lost member. Its files are kept, so a start after a repair uses them.
- **Test:** `a_restart_of_all_nodes_recovers_without_one_relay_role_and_one_readable_relay_disk`, `a_member_without_a_relay_counts_as_lost`; the case `relay_read_error_blocks_node_start`.
