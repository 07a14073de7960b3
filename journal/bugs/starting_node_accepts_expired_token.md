# A starting node accepted an expired token

- **Found by:** a model that checked a record of requests against the promises and had not written the code.
- **Symptom:** A node that started with a clock 10 minutes behind stored a write with an expired token.
- **Cause:** It checked tokens before another machine had confirmed its clock.
- **Fix:** Requests with a token that can expire, and the token routes, wait for cluster time unless the object store's clock
  agrees with the node's. That agreement is exact to about a second. The fault `wall_clock_offset_ms` now applies from the start
  of a process.
- **Test:** `the_first_nodes_to_start_do_not_trust_their_wrong_clocks` in tests/starting_nodes.rs.
