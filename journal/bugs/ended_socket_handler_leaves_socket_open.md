# A WebSocket handler ends without a reply or a close frame

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A `DurableObject`'s handler awaited its alarm. A client's SQL write or a deploy dropped it, and the socket stayed open.
- **Cause:** The runtime did not know which sockets had running handlers.
- **Fix:** It does now, and closes them with 1012 when the instance ends for any reason but a rollback.
- **Test:** `socket_closes_only_if_an_sql_write_or_a_deploy_ends_its_handler`.
