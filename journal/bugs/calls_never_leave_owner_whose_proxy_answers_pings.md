# Calls never leave an owner whose proxy answers pings

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** When the link from an HTTP/2 proxy at the owner's advertised URL to the node failed, every call timed out. No release had this bug.
- **Cause:** An answered ping counted as proof that the owner had the request, so no copy was sent.
- **Fix:** A slow call causes a liveness check, which is a lookup on the owner itself. After a failed one, overdue calls are copied as in 0.5.0. [Path tests](../path-tests.md) have since replaced it.
- **Cost:** One request a second to each owner that has a call older than 500 ms. During the fault each call still takes `attempt_timeout` and a token.
- **Test:** "a call leaves an owner whose proxy answers only pings" in clients/conformance.
