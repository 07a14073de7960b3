# Slow calls block the Python client behind an HTTP/1.1 proxy

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A short write beside 240 slow calls through nginx failed with `client_overloaded`. No release had this bug.
- **Cause:** Since 779b4cdd a load balancer got no batches, so the limit of 16 recent HTTP/1.1 requests admitted only 16 slow calls a second.
- **Fix:** Every URL gets batches again, which reopens [a lesser bug](batched_call_waits_for_slow_call_behind_proxy.md).
- **Test:** clients/conformance/batches.test.ts, whose nodes no route names.
