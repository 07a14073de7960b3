# The handshake with a distant relay exceeded its timeout

- **Found by:** a model that read the code, and the fleet simulation once it modelled handshakes.
- **Symptom:** Above a round trip of 200 ms, a new relay was dropped before its first answer, and succeeded only in a later attempt on the same connection.
- **Cause:** TCP, TLS and the `Hello`s take three round trips before the first heartbeat, and `log.relay_timeout_ms` (800 ms) covered all four.
- **Fix:** The timeout of a new member is longer by three times its site's measured round trip.
- **Test:** `distant_host_connects_to_its_relays_and_gets_no_probation` in the fleet simulation's partial_partitions.rs, which catches `IgnoreHandshakeTime`. It
  did not run on a real distant network.
