# Concurrent exports were outside the memory budget

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** 8,000 unread exports took over 2 GB, and small calls to other entities got 429.
- **Cause:** Chunks were read without a reservation, and then charged past the limit.
- **Fix:** An export reserves its state and its first chunk, or gets 429. It waits for the memory of each later chunk while it holds none.
  A node that forwards exports reserves their buffers too, as one holder: separate reservations filled the share, and their unsent
  output then took the reserve of small calls (crates/api/src/forwarded_transfers.rs, with its test).
- **Test:** `excess_exports_and_imports_are_refused_and_other_entities_are_served` in crates/runtime/tests/runtime/memory_limits.rs; the case `concurrent_exports_exceed_memory_budget`.
