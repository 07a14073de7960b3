# A dead first nameserver stopped failovers and restarts

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** No node opened a connection to the object store or to a peer by name.
- **Cause:** Each connection resolved its name inside a timeout of 3 or 4 s, and the answer after 5 s was discarded.
- **Fix:** A lookup outlives its connection attempt, and a name's last addresses are used if a new lookup fails or takes over 100 ms. The Rust client resolves before its connect timeout begins.
- **Test:** `a_late_answer_serves_later_requests_which_share_one_lookup`; the case `dead_first_nameserver_stops_cluster`.
