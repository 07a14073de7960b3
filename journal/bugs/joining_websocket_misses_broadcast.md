# A joining WebSocket missed broadcasts

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A socket that a task of a shared queue had accepted was missing from `getWebSockets()` until its `fetch` returned.
- **Cause:** The response of the handler that ran the task counted as the refusal of the socket.
- **Fix:** An accepted socket is listed until every handshake that began before its acceptance has ended. Cost: a refused socket stays listed while such a handshake is unfinished.
- **Test:** `socket_that_another_call_accepts_is_listed_until_its_handshake_ends`; the case `joining_websocket_misses_broadcast`.
