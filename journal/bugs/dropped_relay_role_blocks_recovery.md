# A node that had dropped its relay role blocked recoveries

- **Found by:** a model that tested the operator's tools and had not written that code.
- **Symptom:** After a crash of all nodes, entities answered 503 although every node ran.
- **Cause:** Without the role, the node answered no seal.
- **Fix:** A node with a `relay` directory serves the logs on it, and one without answers as a lost member.
- **Test:** `a_restart_of_all_nodes_recovers_without_one_relay_role_and_one_readable_relay_disk`; the case `dropped_relay_role_blocks_recovery`.
