# A close by the node dropped committed messages

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** After a handler's failure, a client got the close frame without the queued messages of earlier turns.
- **Cause:** The task that sent the frames was cancelled together with its queue.
- **Fix:** Before any close frame that the node originates, it stops the queue and sends what is in it.
- **Test:** `committed_messages_precede_the_close_frame_of_a_failed_handler`; the case `websocket_error_close_drops_committed_messages`.
