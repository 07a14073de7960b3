# WebSocket read-ahead filled the request share

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** 600 sockets each uploaded 1 MB behind a running handler. 200 were closed with 1013, and another entity's call got 429.
- **Cause:** The limit of the [read-ahead](ping_behind_message_waits_for_handler.md) was checked at a frame's header, which reserved nothing, so all sockets passed it.
- **Fix:** A message that is read ahead is charged in full at its header.
- **Test:** `concurrent_uploads_are_read_ahead_within_a_quarter_of_the_budget`.
