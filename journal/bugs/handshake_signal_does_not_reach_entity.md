# The caller's signal did not reach an entity's handshake

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** With `Upgrade: websocket`, an entity's `request.signal` never aborted.
- **Cause:** A handshake is not a call, and had neither a signal's handle nor a callback for its cancelled body.
- **Fix:** The handle travels in the header `:signal`, whose name no client can send, once the cluster's version is 5.
- **Test:** `tests/applications/worker-streams.test.ts`: "a disconnect aborts the signal of an entity's handshake".
- **Cost:** A forwarded handshake costs a task on each side until its answer, as other requests do.
