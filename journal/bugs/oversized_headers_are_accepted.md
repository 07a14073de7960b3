# Headers of over 64 KiB were accepted

- **Found by:** a model that tested pindb and had not written it.
- **Symptom:** A public request with a header of 70 KB got 200.
- **Cause:** The limit was that of hyper's read buffer, which one read can exceed.
- **Fix:** Both listeners check the size of the head itself.
- **Test:** `a_visitor_can_neither_exceed_the_header_limit_nor_log_a_whole_exception` in tests/end_to_end/memory_budget.rs.
