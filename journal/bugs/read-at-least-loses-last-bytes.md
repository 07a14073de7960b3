# `readAtLeast` loses a stream's last bytes

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** A loop that stopped at `done` dropped the last, shorter block, or the read threw.
- **Cause:** The standard's `read(view, { min })` returns those bytes with `done: true`, and fails if they are already queued.
- **Fix:** As on workerd, a result with bytes has `done: false`, and `min` is at most what a closed stream still holds. A byte stream's `close()` ends a pending read.
- **Test:** `readLastBlock` and `closeDuringOwnBufferRead` in `web-apis.test.ts`
