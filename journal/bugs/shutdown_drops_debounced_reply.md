# A forwarding node's shutdown drops a reply that awaits a restarted timer (open)

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** A `DurableObject`'s message handler writes and awaits a batch, and a later call restarts the batch's debounce timer. The forwarding node
  then shuts down. The write commits, and the socket closes without the reply.
- **Cause:** `has_background_work_from` assumes a wait for a later event only if the instance has no operation. The restarted timer is an
  operation, but does not count, since its `origin_call_id` is above `call_id_bound`.
- **Tried:** No fix, since it was found too late for this build. [The earlier fix](shutdown_drops_batched_reply.md) covers alarms and instances without operations.
- **Left to try:** Wait for the promises of that socket's handlers, instead of inferring them from operations. A smaller change is to count every operation
  that is due within the wait, which can hold a busy entity's sockets for the whole 10 s.
- **Test:** the case `shutdown_drops_debounced_reply`.
