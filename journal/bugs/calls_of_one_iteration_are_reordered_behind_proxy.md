# Behind a load balancer, one iteration's calls to an entity are reordered

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Writes that a client started in one event loop iteration ran out of order behind an HTTP/1.1 load balancer. No release had this bug.
- **Cause:** Since 779b4cdd a load balancer got no batches, so each call had its own request, and so its own connection.
- **Fix:** Every URL gets batches again, which reopens [a lesser bug](batched_call_waits_for_slow_call_behind_proxy.md).
- **Test:** clients/conformance/batches.test.ts, whose nodes no route names.
