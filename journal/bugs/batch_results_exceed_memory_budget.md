# A batch's results exceeded the memory budget

- **Found by:** a model that tested overload control and had not written it.
- **Symptom:** One batch of 1,000 reads with results of 2 MB took a node with a budget of 1 GiB to 2.9 GiB.
- **Cause:** A result's charge ended when the worker sent it, and the response's began only when a frame was complete. A frame grew for as long as results were
  ready.
- **Fix:** A request and its result stay charged until the caller takes that. A frame ends at 256 KiB, and the connection may write before the next one.
- **Cost:** Calls of such a batch get 429 while the request share is full, as separate requests do.
- **Test:** `a_result_counts_toward_the_request_share_until_its_caller_takes_it` in crates/runtime/tests/runtime/memory_limits.rs, and
  `each_kind_of_traffic_stays_within_the_memory_budget` in tests/end_to_end/memory_budget.rs.
