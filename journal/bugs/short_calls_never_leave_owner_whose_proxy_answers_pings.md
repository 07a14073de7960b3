# Short calls never leave an owner whose proxy answers pings

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** While the link from the owner's HTTP/2 proxy to the node was down, every call with a timeout under 3 s failed. An HTTP/1.1 proxy had the same effect.
- **Cause:** A failed liveness check only allowed a copy after `attempt_timeout`. The owner stayed usable.
- **Fix:** [A path test](../path-tests.md) counts responses instead of pings, and makes the owner unusable.
- **Test:** "calls with a short timeout leave an owner whose proxy cannot reach it, and return to it" in clients/conformance.
