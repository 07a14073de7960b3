# The idle timeout closed WebSockets over HTTP/2

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A public HTTP/2 connection that carried only WebSockets was closed after `http.idle_timeout_ms`.
- **Cause:** The request stopped counting at the handshake's response.
- **Fix:** The WebSocket keeps its request.
- **Test:** `an HTTP/2 connection with a WebSocket is not idle` in tests/applications/worker-connections.test.ts.
