# An idle WebSocket kept its largest message

- **Found by:** a model that tested memory use and had not written the code.
- **Symptom:** 2,000 idle sockets that had each received 1 MB held 2,005 MiB.
- **Cause:** tungstenite copies each frame into a buffer that never shrinks.
- **Fix:** The payload is written directly, after a header that tungstenite encodes. Fragmenting large messages instead would have left the read buffer, which cannot be replaced while it holds input.
- **Test:** `writer_keeps_no_payload_after_sending_it`.
