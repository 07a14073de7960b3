# Stale reads never leave an isolated host of their site

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With one host of the client's site isolated from the cluster, its stale reads waited there for their whole timeout. No release had this bug.
- **Cause:** The host was the owner of the read's route, and an owner that answers pings gets no copy.
- **Fix:** A stale read is copied after `attempt_timeout`, or after a third of its timeout if that is shorter.
- **Cost:** A stale read that runs for longer than that may run twice, for a token.
- **Test:** "a stale read leaves a host that answers only pings" in clients/conformance.
