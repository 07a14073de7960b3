# A forwarding node's shutdown dropped the reply of a `DurableObject`

- **Found by:** the model that fixed [the same for an `Entity`](forwarder_shutdown_drops_websocket_reply.md).
- **Symptom:** The handler's write committed, but the client got close code 1012 without the reply.
- **Cause:** The delivery of a `DurableObject`'s message completes before its handler does, so the node's close frame took effect at once.
- **Fix:** The owner first waits up to 10 s for the background work of the events up to the socket's last message, and then for the output gate.
- **Cost:** An earlier `waitUntil` that never ends holds such a socket for the whole 10 s.
- **Test:** `replies_of_a_durable_object_precede_the_close_frame_of_a_forwarding_node`.
