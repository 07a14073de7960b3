# The example's reports needed the first node

- **Found by:** a model that tested the example programs and had not written them.
- **Symptom:** The first run of `reports.py` ended with `URLError` while the first node of the cluster file was down.
- **Cause:** It listed the entities with one request per page to that node.
- **Fix:** A page is retried on the next node after a connection error, a timeout, 429 or 5xx, for up to 120 s.
- **Test:** `test_the_examples_reports_start_while_the_first_node_is_down`.
