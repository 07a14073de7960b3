# A starting node ignored a request's timeout, key and origin

- **Found by:** a model that checked a record of requests against the promises and had not written the code.
- **Symptom:** A request with a 2 s timeout waited for 10 s or ran late. The retry of a committed call got `not_applied`, without
  CORS headers.
- **Cause:** The startup server read no header.
- **Fix:** `wait_for_startup_step` ends the wait by the timeout, passes on the remainder, and answers `unknown` for a key. The
  refusal has CORS headers. Up to 3 s in the listener's backlog still count as time in transit: accepting earlier would put the
  connections of every usual start outside the connection limits.
- **Test:** `a_starting_node_applies_the_timeout_the_key_and_the_origin_of_a_request` in tests/starting_nodes.rs.
