# Idle `fetch` connections exceeded the memory budget

- **Found by:** a model that read reqwest's source, and reproduced by the model that fixed it.
- **Symptom:** One download from each of 2,500 servers took a node with a budget of 768 MiB to 1,145 MiB and 2,593 file descriptors.
- **Cause:** The pool was limited only for each server, and an idle connection keeps a read buffer of up to 0.4 MiB.
- **Fix:** A request uses the pool only with a reservation from a quota for all servers. Otherwise its connection closes after the response. [The design](../unread-frames.md#idle-fetch-connections).
- **Test:** `fetch_keeps_idle_connections_to_a_limited_number_of_servers` in tests/end_to_end/memory_budget.rs, and the seeded model in crates/javascript/src/host/fetch/pool_quota.rs.
- **Cost:** While the quota is in use, each request to a further server opens a connection.
