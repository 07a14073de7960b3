# A certificate without its key stopped forwarding

- **Found by:** a model that tested TLS and had not written it.
- **Symptom:** Listeners kept the previous certificate, but the nodes stopped trusting it.
- **Cause:** The forwarding client reloaded its roots without checking the key.
- **Fix:** It applies the listeners' checks first.
- **Test:** `listeners_and_forwarding_accept_the_same_certificates`.
