# An isolated former owner kept its WebSockets open

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** 40 s after the entity had moved, the old socket still answered pings and received nothing.
- **Cause:** A host with unarchived commits keeps its log and partitions while it is isolated, and only their end closed the sockets.
- **Fix:** The detection of isolation closes the sockets with 1012. A forwarding node does so after 90 s without a frame from the owner.
- **Test:** `sockets_close_with_1012_when_their_node_stops_or_is_isolated`.
