# The cancelled copy of a slow read blocked its entity

- **Found by:** it was a known issue in the README.
- **Symptom:** After a `read` of 5 s had returned, the entity's next call waited another 5 s.
- **Cause:** The copy that the client sent after 3 s started when the first turn ended, before the client could cancel it.
- **Fix:** If a read-only turn took 500 ms or more and another read-only call is queued, the entity waits for 1/16 of that time, at most
  500 ms. Cost: up to 1/17 of the throughput of concurrent slow reads. A cancellation that arrives even later, as after the download of a large
  result, does not stop the copy. Interrupting its turn was rejected: that discards the isolate, and so fails other entities' calls.
- **Test:** crates/javascript/tests/javascript/read_copies.rs. In the case, the next call waited 0.3 s.
