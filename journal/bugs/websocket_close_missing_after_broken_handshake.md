# A socket that broke during its handshake got no close event

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** `webSocketClose` never ran if the client left while `fetch` awaited.
- **Cause:** The event arrived before the accepted socket had an id, and was ignored.
- **Fix:** The runtime keeps the event until `fetch` has returned.
- **Test:** `socket_that_breaks_during_its_handshake_gets_its_close_event`; the case `websocket_close_missing_after_broken_handshake`.
