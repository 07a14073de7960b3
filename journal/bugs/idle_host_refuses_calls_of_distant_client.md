# An idle host refused the calls of a distant client or a slow link

- **Found by:** a model that tested the server under load and had not written it. The upload's part was found while reading the code for this fix.
- **Symptom:** Half of the calls of 50 KB from 160 ms away got 429 with a timeout of 500 ms, and so did over half of those behind a link of 100 Mbit/s with the default timeout.
  A call whose upload outlasted its timeout got 429 too. 0.5.0 served them all.
- **Cause:** A socket that ran empty for under 50 ms after over 32 KiB kept its lag, as if its sender waited for the TCP window. Only a ping's answer lowered the lag, and that crosses
  the client's link behind its upload. The whole wait for a body was also subtracted from the timeout.
- **Fix:** An empty socket keeps its lag only if the loop's read queue has had waiters throughout. The wait for a body counts only up to its connection's lag.
- **Cost:** Once a loop keeps up, the age of requests that are still in a client's buffers is unknown, and their timeouts start when they arrive.
- **Test:** `a_loop_that_keeps_up_counts_no_lag_for_a_slow_link` in `crates/api/src/http_server/http2/storm_tests.rs`, and `a_calls_timeout_excludes_its_upload` in tests/end_to_end/overload.rs.
