# A starting node ran a write after its deadline

- **Found by:** the model that wrote [the earlier fix](starting_node_ignores_deadline_and_key.md).
- **Symptom:** A request could start up to 3 s after its timeout had ended.
- **Cause:** Its time in the listener's backlog was not counted.
- **Fix:** A starting node accepts connections at once and notes when their first data arrives. It leaves them unread, so the started server still
  applies its limits to them. The wait is subtracted from the first request's timeout, and with HTTP/2 from those of the next 100 ms.
- **Cost:** A later request on such an HTTP/2 connection can lose up to 3 s of its timeout.
- **Test:** `the_time_before_a_starting_node_reads_a_request_counts_toward_its_timeout` in tests/starting_nodes.rs.
