# A forwarded WebSocket had no send timeout

- **Found by:** a model that tested memory use and had not written the code.
- **Symptom:** A client that read nothing was still connected after 110 s. On the owner it took 60 s instead of 30 s.
- **Cause:** The forwarding node copied bytes without a timeout, and progress was sampled only once per timeout.
- **Fix:** Any blocked write to a client starts the stall timer, which samples progress every 2 s.
- **Test:** `stalled_client_is_disconnected`.
