# An empty streamed response aborted the Worker's signal

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After a stream of length 0, a request in `waitUntil` failed with "The client has disconnected".
- **Cause:** HTTP drops such a body without reading it, as it does for HEAD, and the driver took the drop for a disconnect.
- **Fix:** The driver reports no disconnect for a body that HTTP omits.
- **Test:** `tests/applications/worker-streams.test.ts`: "a streamed response to GET that has no bytes is no disconnect", and the same for HEAD.
