# A shutdown dropped the replies of a closing WebSocket

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** A public client that had sent its close frame got 1012 at once, without the replies to its committed messages.
- **Cause:** Only an open socket waited for replies at a shutdown.
- **Fix:** A closing one waits for the entity's close frame for the same 10 s.
- **Test:** `tests/applications/worker-streams.test.ts`: "a node that shuts down sends the replies of the Worker's WebSockets first".
