# An instance was dropped while a WebSocket handler awaited the alarm

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A `DurableObject`'s message handler awaited a flush by `alarm()`. After a client's SQL write or a deploy, the client got neither a reply nor a close frame.
- **Cause:** A handler whose event was answered counted only while the instance had an operation in progress.
- **Fix:** It also counts while the first alarm after its start is due within `host.deploy_drain_timeout_ms`.
- **Cost:** A promise that never settles keeps its instance until that alarm. A handler that awaits only a later message or a later alarm is still dropped with its idle instance.
- **Test:** `a_socket_handler_that_awaits_the_alarm_finishes`.
