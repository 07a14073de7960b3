# Unread public responses refused large calls

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** Beside 400 unread responses of 8 MiB, 65 of 377 calls of 100 KB got 429.
- **Cause:** The Worker's bodies had no holder, so together they could fill all of the request share that a large call can use.
- **Fix:** They leave an eighth to large calls, as repeatable requests do, and never take the reserve. The same flood then refused 0 of 713. Large public bodies are refused earlier instead.
- **Test:** `public_requests_leave_space_for_large_and_small_calls` in crates/flow-control/src/memory_budget.rs.
