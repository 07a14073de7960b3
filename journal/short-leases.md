# A short lease, a separate failure timeout, and closed ports

## Problem

One period of 750 ms was both the read lease and the silence after which relays recover a log. It left 250 ms of a one-second
target for everything else, and a crashed process, whose end the kernel reports at once, cost as much as a silent one.

## The values

- The failure timeout is 550 ms. A pause of 400 ms must cause no failover, and an idle host's last heartbeat may be 100 ms old.
- The lease is 300 ms, of which the writer uses 270. It must cover a heartbeat interval and a round trip of 100 ms. A lease of 200 ms
  would need twice the heartbeats, on every idle node, to gain about 75 ms after a crash, during which the tail is uploaded anyway.
- Three checks used the lease as a sign of health, one of them before accepting a claim. They now allow a gap of 400 ms, which keeps
  their old limit. Otherwise a host with a round trip above 270 ms to its relays would never have received a partition.

## Telling the recovery about the lease

Version 0.2 uses the manifest's `lease_period_ms` for both purposes. These options were compared on paper only.

| Option | Verdict |
|---|---|
| Record 300 ms, and give relays their own timeout | A relay of version 0.2 would suspect an idle host after 102 ms, and seal it in a 400 ms pause. |
| A second field in the manifest | The manifest is also a field of postcard messages, so this changes a stored format and several messages. |
| Define the lease as half of the recorded value for writers of version 2 | No new message, but the two settings would stay coupled. |
| **Record the timeout, and announce the difference to each relay** | One message per member. If it is lost, or the relay is of version 0.2, the recovery only waits longer. A recovery of version 0.2 needs no change. |

## Model

The log model now has two expiry times per heartbeat round, and writers with short or long leases. A relay that assumes short leases
unasked yields a counterexample. The model already allowed a seal at any moment, which covers a port that is wrongly found closed. A
prepared segment may now start at the archived index of any earlier manifest, and a new property says that recorded segments have no
gap or overlap. In the simulation, a firewall closes the port of a running owner, which catches the mutation `R9ExceedAnnouncedLease`.

## Closed ports

A relay probes the port when the heartbeats' connection ends. A probe at the first suspicion would need no support from the transport,
but would start the tail's upload 187 ms later. A closed port counts only after the relay has read the manifest, so the votes also show
which member can recover the log. Two relays behind a rejecting firewall cause nothing.

## Closing ports early

On a host with the full 3 GB, the port closed 982 ms after SIGKILL, long after the failure timeout. Linux frees a process's memory before it closes any
file, and the unlinked spill files were among those files. Named spill files would leave gigabytes behind after an exit, and would not help with the memory.
A child that is cloned with the same address space, and keeps the unlinked files open, makes both releases trivial for the node. Relays then find the port closed
after 7 to 150 ms, by clocks that differ by about 100 ms. It does not help if the child is killed first or at the same time, as by the out-of-memory killer.

## After a false suspicion

The tail used to be uploaded at most once in 10 s, and the first member reused a manifest that was up to 2 s old. A death soon after a
stall therefore had the upload, and possibly a failed put and a read, after the seal. The first member now reads the manifest at each
suspicion, and uploads only what its earlier segments lack. A gap earns an allowance from 247 ms on, about as before; a third of the new
timeout would have been 183 ms.

## Measurement

One run on nine 2-core machines, at peak with 30,000 flights of full size, in which the owner died silently. The tail's upload took
173 ms and ended 133 ms before the seal. The recovery took 45 ms and copied nothing, and the last of 32 partitions had an owner 234 ms
later. The longest gap between acknowledged hot holds was 860 ms. The slowest hot hold took 1.30 s and the slowest cold one 1.83 s, so
the target of 1 s was missed after the claims. No relay counted more than three suspicions in the whole run, the real one included.
