# Behind a proxy, a call waits for a slow call of its batch

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A write of 5 ms timed out beside a read of 4 s, behind two nginx or a compressing HAProxy.
- **Cause:** The proxy buffered the batch's response until its end.
- **Fix:** None. Sending no batches to load balancers (779b4cdd) was undone, because it [reordered writes](calls_of_one_iteration_are_reordered_behind_proxy.md) and [blocked the Python client](slow_calls_block_python_client_behind_http1_proxy.md). A probe for buffering was rejected: a busy client misreads its timing, and a first burst precedes its result.
- **Test:** testing/cases/clients/batched_call_waits_for_slow_call_behind_proxy.py, which is expected to fail.
