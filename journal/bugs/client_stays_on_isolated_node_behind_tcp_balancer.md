# A client stayed on an isolated node behind a TCP load balancer

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Its calls failed for as long as the isolation lasted.
- **Cause:** A connection was replaced only if pings went unanswered.
- **Fix:** All three clients replace the HTTP/2 connection to a configured URL that is not the route's owner after an overdue or unavailable attempt. A node closes an HTTP/1.1 connection after a 503.
- **Test:** `a_call_leaves_the_connection_to_an_isolated_node` in each client; the case `client_stays_on_isolated_node_behind_tcp_balancer`.
