# A proxy's 503 passes for its owner's response

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Behind an HAProxy with health checks whose link to the owner had stalled, calls waited for their whole timeout. No release had this bug.
- **Cause:** The proxy answered the liveness check with 503, and any response passed it.
- **Fix:** [A path test](../path-tests.md) counts no response with a 5xx status.
- **Test:** "a call leaves an owner whose proxy answers probes with 503" in clients/conformance.
