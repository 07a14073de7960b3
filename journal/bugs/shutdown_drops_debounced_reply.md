# A forwarding node's shutdown dropped a reply that awaited a restarted timer

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** A `DurableObject`'s message handler writes and awaits a batch, and a later call restarts the batch's debounce timer. The forwarding node
  then shuts down. The write commits, and the socket closes without the reply.
- **Cause:** `has_background_work_from` assumes a wait for a later event only if the instance has no operation. The restarted timer is an
  operation, but does not count, since its `origin_call_id` is above `call_id_bound`.
- **Fix:** The instance reports the call id of its oldest unfinished handler, and the shutdown waits while that is below `call_id_bound`.
- **Cost:** An earlier long `waitUntil` holds the entity's sockets for the whole 10 s.
- **Test:** `replies_that_await_the_timer_of_a_later_call_precede_the_close_frame_of_a_forwarding_node`. The case `shutdown_drops_debounced_reply` passed on a cluster.
