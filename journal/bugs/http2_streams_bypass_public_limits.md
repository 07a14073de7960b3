# HTTP/2 streams bypassed the public limits

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** One address that read nothing raised a node to 2.1 GB with 29,640 responses of 60 KB, and was never disconnected. One address also took all 7,168 WebSockets of a node.
- **Cause:** The request limit ends with the code, the connection limit counted sockets, and a closed window does not block the socket.
- **Fix:** A stream counts as a connection until its response or WebSocket ends, and its unsent chunks count for the stall timeout. The same floods now stop at 2,031 streams and 0.3 GB.
- **Test:** The tests of unread HTTP/2 responses in tests/applications/worker-connections.test.ts.
