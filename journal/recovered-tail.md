# Upload a dead host's tail first, or serve it from the relays

## Problem

When a host dies, up to 10 s or 16 MiB of its log is only on relays. Successors need it before they can serve, and the
whole failover should take less than 2 s, of which the lease takes 750 ms.

## Options

**Upload first.** One node seals the log, reads the tail, uploads it as segments and closes the manifest. Successors
then restore from the object store alone. Only two object store requests are serial: the segments go up in parallel
while later ones are still being read, and the manifest was already read at the first suspicion.

**Serve from the relays.** The manifest is closed at once, successors read the tail from relays, and the upload follows.

Five runs of `pindb bench host-death --local --entities 500 --max-size-kb 0` at peak load, with an object store of 40 ms
(p99 200 ms), on a heavily loaded shared machine. Each recovery logs these phases.

| Phase | ms |
|---|---|
| Seal and read the tail | 78, 82, 98, 133, 148 |
| Encode and upload what remains after the last read | 61, 66, 87, 91, 198 |
| Close the manifest | 25, 28, 39, 52, 58 |
| Whole recovery | 171, 195, 245, 297, 335 |
| From the kill until every entity has acknowledged a write | 1,315, 1,435, 1,480, 1,505, 1,517 |

Four earlier runs without phase times took 157 to 549 ms for the recovery, and 1,236 to 2,152 ms in all.

The second option was not built. From these phases, it would save the upload and the successors' reads of the final
segments, and could overlap the tail's transfer with the claims: an estimated 150 to 400 ms.

## Choice

Upload first.

- Relays store batches in log order, not by partition. Each of up to 32 successors would fetch the whole tail, 512 MiB
  in all, unless relays learned to index records.
- A closed log would depend on relays. After the loss of the owner and two relays, an acknowledged batch can have one
  copy left, and successors would acknowledge new writes on top of it. R8 rules that out.
- Restore would have two sources, and the second would run only during failures.

The price is that a failover waits for the whole backlog to be uploaded, which can be 256 MiB after an outage.
