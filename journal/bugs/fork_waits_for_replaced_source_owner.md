# A fork waited for its source's replaced owner

- **Found by:** a model that checked a record of requests against the promises, and had not written the code.
- **Symptom:** With the source's owner paused, a fork failed after 31 s, although another host had taken over.
- **Cause:** The query to the owner did not watch the route, and the deadline had passed at its timeout.
- **Fix:** The query ends once its recipient has lost the entity, and goes to the successor.
- **Test:** `a_fork_continues_at_the_successor_of_a_paused_source_owner`, in tests/data_tools.rs.
