# A slow WebSocket client counted as stalled

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A client that needed over 30 s for one message was disconnected.
- **Cause:** The timeout applied to the whole message.
- **Fix:** It applies to a lack of progress, as for HTTP responses.
- **Test:** `send_timeout_applies_only_to_a_client_that_makes_no_progress`; the case `reading_websocket_client_is_disconnected`.
