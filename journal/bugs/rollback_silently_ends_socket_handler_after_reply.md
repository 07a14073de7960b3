# A rollback silently ended a WebSocket handler after its reply

- **Found by:** a model that fixed the same for handlers without a reply.
- **Symptom:** The client got an acknowledgement but no result, and its socket stayed open. In a `DurableObject` that held for any waiting handler.
- **Cause:** A reply counted as an effect, so the handler could not start again, and sockets must survive a rollback.
- **Fix:** A reply is no effect of its own handler. The handler starts again, and the frames that the client has are not sent twice. The socket closes if they differ, if the handler may have had another effect, or in a `DurableObject`.
- **Test:** `socket_with_a_waiting_handler_outlives_the_rollback_of_another_call`, `socket_closes_if_its_restarted_handler_replies_differently`, `socket_of_a_durable_object_closes_if_a_rollback_ends_its_handler`
- **Cost:** A hash of each reply of an unfinished handler. On an entity that has committed meanwhile, such a socket now closes.
