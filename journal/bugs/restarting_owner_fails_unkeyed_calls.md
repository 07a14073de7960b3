# A restarting owner fails unkeyed calls

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** An owner is killed and restarted while the object store fails for 4 s. All 10 unkeyed calls that then reach another node get
  503 `no_owner` with the outcome `unknown`, although none is applied. Without the restart, they wait and succeed.
- **Cause:** Peer connections waited in the starting process's backlog, and it then dropped forwarded requests until its router had started.
  The forwarding node could tell neither from a call that was running.
- **Fix:** The process closes peer connections until its network starts, and then refuses forwarded requests with `not_applied`. It still listens
  from the start, because a superseded process takes a refused connection as proof that its successor has stopped.
- **Test:** `unkeyed_calls_wait_for_the_successor_of_a_restarting_owner` in tests/starting_nodes.rs.
