# An instance is dropped while a WebSocket handler awaits the alarm

- **Found by:** a model that tested the clients and had not written them. Version 0.3.0 has it too.
- **Symptom:** A `DurableObject`'s message handler awaited a flush by `alarm()`. After a client's SQL write or a deploy, the client got neither a reply nor a close frame.
- **Cause:** A handler whose event is answered counts only while the instance has an operation in progress.
- **Tried:** In 98143dc3 it also counted while the alarm was due within 20 s. A model that had not written it found two regressions with handlers that await a later request, so it was undone.
  The instance survived a client's SQL write and overwrote it from a cached field (`imminent_alarm_keeps_stale_cache`), and a deploy stopped the entity for 17 s (`imminent_alarm_delays_deploy`).
- **Fix:** The runtime knows which sockets have running handlers, and closes those with 1012 when the instance ends for any reason but a rollback.
- **Test:** `socket_closes_only_if_an_sql_write_or_a_deploy_ends_its_handler`.
