# Small DATA frames closed a public HTTP/2 connection

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** About 550 unread frames gave GOAWAY with `too_many_data_frames`.
- **Cause:** The h2 crate derives its budget for such frames from the connection's window of 256 KiB.
- **Fix:** The window of 8 MiB admits about 16,000, which can hold 4 MiB.
- **Test:** `tests/applications/worker-streams.test.ts`: "unread uploads, also in small frames, leave an HTTP/2 connection usable".
