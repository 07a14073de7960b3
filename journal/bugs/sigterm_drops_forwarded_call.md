# A shutdown dropped a forwarded call after 5 s

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** The connection closed without a response.
- **Cause:** The wait for requests in progress was a constant.
- **Fix:** It is `cluster.shutdown_timeout_ms`.
- **Test:** `a_node_answers_a_long_forwarded_call_before_it_exits` in tests/handover.rs.
