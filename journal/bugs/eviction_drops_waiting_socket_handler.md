# Eviction drops a waiting WebSocket handler

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A `DurableObject`'s handler awaited its alarm while the host served other entities. The client got neither a reply nor a close frame.
- **Cause:** An instance whose only work was a handler or a `waitUntil` promise without an operation counted as idle.
- **Fix:** Such work makes it busy, for the runtime and for the isolate pool.
- **Test:** `eviction_keeps_an_instance_whose_socket_handler_waits`.
- **Cost:** A promise that never settles keeps its instance until `host.background_work_timeout_ms`.
