# A certificate without the node's address stopped forwarding

- **Found by:** a model that tested TLS and had not written it.
- **Symptom:** Nodes started and served calls, but forwarded WebSockets and exports got 503 at their deadline.
- **Cause:** Peers verify the host of the owner's URL, which no node checked in its own certificate.
- **Fix:** A host refuses such a certificate at its start and at a reload. With `node.advertise_url` it cannot tell, since that may name a proxy.
- **Test:** `listeners_and_forwarding_accept_the_same_certificates`.
