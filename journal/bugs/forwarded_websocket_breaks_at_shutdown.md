# A forwarded WebSocket broke at shutdown

- **Found by:** a model that tested the system and had not written it.
- **Symptom:** On SIGTERM of the forwarding node, the client saw 1006 instead of 1012.
- **Cause:** The shutdown did not wait for WebSockets, and the forwarding node did not know where a frame ends.
- **Fix:** It follows the frame headers and sends 1012 after the current frame. The shutdown waits up to 5 s for the sockets.
- **Test:** `close_frame_follows_the_current_frame_at_shutdown_and_after_silence`, `sockets_close_with_1012_when_their_node_stops_or_is_isolated`.
