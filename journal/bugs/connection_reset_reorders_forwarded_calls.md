# A reset connection between two nodes reordered forwarded calls

- **Found by:** a model that checked its record of clients' requests and had not written the code.
- **Symptom:** After one TCP reset, the keyed calls that had been in transit ran 250 ms late, behind about 40 later calls of their client's connection.
- **Cause:** A new call waited only behind calls whose route had changed, and not behind those that waited to retry the same route.
- **Fix:** It joins those too, and all are sent in order at the first one's retry.
- **Test:** `a_new_call_follows_those_that_wait_to_retry_an_unchanged_route` in crates/cluster/src/route_waiters/tests.rs.
- **Cost:** After such a failure, the entity's later calls through that node wait for up to 250 ms too.
