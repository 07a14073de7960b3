# A forwarding node's shutdown drops a WebSocket reply

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** After SIGTERM, 17 of 24 busy sockets that the node forwarded lacked the reply of their last commit. None of 48 sockets whose owner it was did.
- **Cause:** The forwarding node sends its close frame at the next frame boundary, while the owner still runs the handler or waits for its commit.
- **Fix:** At the client's next frame boundary, the node sends the owner a close frame with 1012 and its shutdown reason. The owner handles the earlier messages, sends its backlog and closes. Cost: a slow handler or a paused owner delays the shutdown by up to 10 s, and each client frame is a separate write. A `DurableObject` needed [another fix](forwarder_shutdown_drops_durable_object_reply.md).
- **Test:** `replies_precede_the_close_frame_of_a_forwarding_node_that_shuts_down`.
