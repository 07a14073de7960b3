# Calls that waited in sockets ran long after their timeouts

- **Found by:** a model that tested overload control and had not written it.
- **Symptom:** 11 to 17 s after a burst of 3 s, calls with a timeout of 2 s still succeeded, with a median latency of 14 s, and almost none was refused.
- **Cause:** Lagging connections were read one at a time, slowly enough for the host to serve them. No admission queue grew, and a timeout began when its request was read.
- **Fix:** A connection's lag is subtracted from the timeout, at a call's head and at the end of its body. A loop that has read late calls for a second refuses them without routing.
  [The read queue](../read-queue.md) has the design.
- **Cost:** The lag is an upper bound of up to twice a request's age, so a call on a lagging connection can expire early. It gets 429.
- **Test:** `crates/api/src/http_server/http2/storm_tests.rs`, and `a_body_counts_against_the_timeout_only_for_the_lag_of_its_connection` in `refusals.rs` beside it.
