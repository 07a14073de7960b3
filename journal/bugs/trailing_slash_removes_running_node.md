# `node remove node-5/` removed the running node-5

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** The command passed its guard, and the node could not start again.
- **Cause:** The guard looked up the id as typed, but the object path dropped the slash.
- **Fix:** Removals and drains report an id with a slash as unknown.
- **Test:** `a_running_node_is_never_removed` in tests/blocked_recovery.rs. The case is
  `trailing_slash_removes_running_node`.
