# A forwarding node's shutdown dropped a reply that awaited an alarm

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** The write of a `DurableObject`'s message handler committed, and the socket closed without the reply.
- **Cause:** The [wait for replies](forwarder_shutdown_drops_durable_object_reply.md) counted only pending operations, and this handler had none.
- **Fix:** Background work also counts while an alarm runs or is due within the wait, and while the entity has no operation.
- **Cost:** A handler that awaits an event which never comes holds its socket for the whole 10 s.
- **Fixed later:** [A timer that a later call has restarted](shutdown_drops_debounced_reply.md).
- **Test:** `replies_that_await_an_alarm_precede_the_close_frame_of_a_forwarding_node`.
