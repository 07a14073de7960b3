# Behind a proxy, a call waits for a slow call of its batch

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A write of 5 ms timed out beside a read of 4 s, behind two nginx or a compressing HAProxy.
- **Cause:** The proxy buffered the batch's response until its end.
- **Fix:** Only a URL that a route names gets batches, unless the client has `urls_never_buffer`. A probe for buffering was rejected: a busy client misreads its timing, and a first burst precedes its result.
- **Cost:** Without that option, each call through a load balancer costs [a request of its own](../batches.md#typescript-and-python), which in a burst is several times the CPU time of a TypeScript or Python client.
- **Test:** "by default, only a URL from the routes gets batches" in clients/conformance.
