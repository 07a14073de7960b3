# The Worker's `request.signal` did not abort during a streamed response

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** The listener ran only if the request had another timer.
- **Cause:** An invocation without operations ended although its body was being sent.
- **Fix:** Before that end the driver calls `waitForAbort`, which keeps the instance if the signal has a listener.
- **Test:** `tests/applications/worker-streams.test.ts`: "a disconnect during a streamed response aborts both signals".
