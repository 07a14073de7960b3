# Clients copy their calls to an overloaded owner

- **Found by:** a model that tested overload and had not written it.
- **Symptom:** Each call to a saturated host caused about one forwarded request. On 120 hosts that was 58,000 a second.
- **Cause:** A ping that took 250 ms sent all waiting and new calls to the standby, which forwarded them to the same owner.
- **Fix:** [A silent owner keeps its calls](../slow-owners.md) until a lookup names another, or a path test shows that only the direct path has failed.
- **Cost:** A client that alone is cut off from an owner finds the way around after 1 s instead of 0.25 s.
- **Test:** "a silent owner's calls wait for it, but for one a second" and "an owner that answers pings gets no copy of a slow call" in clients/conformance.
