# An `AsyncClient` kept the connections of cancelled tasks

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** After asyncio had cancelled all tasks, a call in a `finally` block waited for its whole timeout.
- **Cause:** The cancelled task of a connection closed its socket without telling the node or the open streams.
- **Fix:** A cancellation counts as the loss of that connection.
- **Test:** `test_a_client_reconnects_after_all_tasks_were_cancelled`.
