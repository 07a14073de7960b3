# A forwarding node's shutdown drops a WebSocket reply

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** After SIGTERM, 17 of 24 busy sockets that the node forwarded lacked the reply of their last commit. None of 48 sockets whose owner it was did.
- **Cause:** The forwarding node sends its close frame at the next frame boundary, while the owner still runs the handler or waits for its commit.
- **Fix:** None; no document promises delivery across a close. Passing on only the frames that have arrived would miss a reply that waits for its quorum. The owner discards its backlog after a client's close frame, so a fix needs a new signal from the forwarding node.
- **Test:** The expected-failure case `forwarder_shutdown_drops_websocket_reply`.
