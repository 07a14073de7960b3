# A certificate without the node's address stopped forwarding

- **Found by:** a model that tested TLS and had not written it.
- **Symptom:** Nodes started and served calls, but forwarded WebSockets and exports got 503 at their deadline.
- **Cause:** Peers verify the host of the owner's URL, which no node checked in its own certificate.
- **Fix:** A forwarding node offers the ALPN name `pindb-node`, and the client listener then presents a certificate of the cluster's authority. A first fix refused such a certificate at the start, which also stopped a cluster's only host, to which nothing is forwarded. A special server name instead of ALPN would break proxies that route by it.
- **Test:** `node_is_reachable_although_its_certificate_lacks_the_host_of_its_url`.
