# One authentication mechanism, and no certificate files

## Problem

Nodes must authenticate each other from the first version, off loopback the traffic must be encrypted, and a new machine
should need one file and one command.

## Options

| Option | For | Against |
|---|---|---|
| HMAC challenge on plain TCP, and mutual TLS as a separate mode | Cheap on loopback | Two mechanisms, of which local tests would exercise the wrong one |
| A generated authority with a certificate file per node | Conventional; one node can be revoked | An issuing step per machine, and expiry. Every node holds the bucket's credentials anyway, so revoking one certificate protects nothing |
| The authority's key derived from the cluster secret | One secret; nodes issue their own certificates | Rotating the secret takes three rolling restarts |

We chose the third without building the others. Every connection makes the mutual TLS handshake. If both ends are on
loopback it continues on the bare socket, which works because the server speaks last and sends no session tickets.

The first idea was Ed25519, whose key is any 32 bytes. Browsers do not accept Ed25519 certificates, and the console is
served under the same authority, so the key is P-256.

## Injected latency

Tokio's timers round up to 1 ms, which would add up to 2 ms to a simulated round trip, as much as the whole latency
target above the floor. Delayed frames therefore wait on one thread with a 10 µs timer slack. The delay is applied by
the sender, so a killed node loses the frames that a real network would still deliver. That is the harsher case for
recovery.

Those threads took a fifth of a local cluster's CPU time at 208 holds/s, mostly for the relays' replies. On the lanes for appends and
leases, the side that opens a connection therefore applies the whole round trip, and replies leave at once. A killed relay's last
acknowledgements then arrive, as on a real network. [The relay's entry](relay-disk-log.md#one-thread-from-socket-to-acknowledgement) has the figures.
