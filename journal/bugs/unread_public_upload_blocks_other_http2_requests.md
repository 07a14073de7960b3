# An unread upload blocked its HTTP/2 connection

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A POST of 5 bytes got 408.
- **Cause:** A stream's window was as large as its connection's.
- **Fix:** A stream has 128 KiB of the connection's 8 MiB. It halves the speed of one upload whose round trip limits it.
- **Test:** `tests/applications/worker-streams.test.ts`: "unread uploads, also in small frames, leave an HTTP/2 connection usable".
