# Behind a proxy, a call waits for a slow call of its batch

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A write of 5 ms timed out beside a read of 4 s, behind two nginx or a compressing HAProxy.
- **Cause:** The proxy buffered the batch's response until its end.
- **Fix:** The response has `Cache-Control: no-transform`, which stops HAProxy's compression. Over HTTP/1, 16 KiB of padding follows the answers that nothing else follows within 100 ms, and fills a second nginx's buffer.
- **Cost:** That padding, once for each such delay.
- **Limit:** A proxy with a larger buffer still holds the answers back. Ending the response early would need a second request for the other answers, which a load balancer sends to another node. A node also cannot tell that it is behind a proxy.
- **Failed:** Sending no batches to load balancers (779b4cdd) was undone, because it [reordered writes](calls_of_one_iteration_are_reordered_behind_proxy.md) and [blocked the Python client](slow_calls_block_python_client_behind_http1_proxy.md). A probe for buffering was rejected: a busy client misreads its timing, and a first burst precedes its result.
- **Test:** `an_answer_beside_a_slow_call_is_padded_for_proxies_over_http1`. testing/cases/clients/batched_call_waits_behind_proxy_with_large_buffers.py shows the limit, and is expected to fail.
