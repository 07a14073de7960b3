# Where the console's charts come from

## Problem

An operator opens the console after something has gone wrong, so its charts must show the minutes before that. The binary
has to do this alone, on hundreds of nodes, and without new work in a call.

## Options

Only the last was built; the others were rejected by reasoning, not measured.

| Option | Why not |
|---|---|
| Query Prometheus | It needs a second service, which `pindb dev` does not have. |
| The browser scrapes every node | It has no history before the page opens, needs a route and a trusted certificate for each node, and rules out `connect-src 'self'`. |
| One node polls all others all the time | It costs traffic when nobody looks, and its history dies with it. |
| Each node samples its own recorder; a request merges the samples | A dead node's history is gone. |

Nodes sample at multiples of 2 s on the wall clock and send histogram buckets, since an average of p99s is not a p99. A
request goes through one delegate per site. The recorder has no API for reading values, so the sampler renders its text
and parses that. This looked wasteful, but it keeps one source for every figure, and it is cheap.

## Measurements

Dev profile, on a shared 32-core machine with a load average of 40 to 100, three runs each.

| What | Result |
|---|---|
| CPU time to render and parse every metric, once per 2 s | 262, 267, 290 µs |
| `GET /v1/activity`, 100 idle node processes, 33 samples each | 373 (first request), 27, 25 ms |
| The same, newest sample only | 21, 17, 23 ms |
| `GET /v1/status`, 100 nodes | 259 (first request), 23, 37 ms |

A full history of 2,400 nodes would be 720,000 samples, so a request is capped at 20,000. The first version decoded the
replies on an I/O thread that calls share, and `pindb top` asked for the whole history to show one sample. Both are fixed.
`/v1/status` still asks each host directly, so an open console connects its node to every host.

## Checking the alerts

`promtool` accepted the rules, and a test showed that their metrics exist. Neither shows that an alert fires. We ran
Prometheus 2.42 against nine local nodes, with the `for` clauses removed and the lag threshold at 15 s.

| State | Alerts |
|---|---|
| Healthy | None |
| The object store fails every request | ArchiveLagging, ObjectStoreErrors |
| A host and three of its relays are killed | NodeDown, RecoveryBlocked, RelaysDegraded, SiteUnreachable, PartitionsUnowned |

In the first run PartitionsUnowned stayed silent while 32 partitions were unavailable: its gauge counted a dead host's
partitions as owned until the log was closed, which a blocked recovery never does. `pindb status` and the console each had
their own correction for that. The correction is now in `Cluster::count_unowned_partitions`. The other 11 rules have not
been seen to fire.

## Faults of the node that serves the page

An isolated node sees what a survivor of a large outage sees, and the page may contact no other origin. The console therefore
does not decide between the two: from half of the nodes on, it calls their state unknown and links to other nodes. The links
carry no token, which would end up in the browser's history. The first version used the list of nodes, and its test failed
intermittently: only an isolated coordinator marks the others as down, and any other node keeps listing them as active. Each poll now
probes 8 of them.

Counters of failed requests are late, since a stalled write fails only at its deadline, by default after 30 s. The log's sampler
now follows one unconfirmed batch at a time, which adds nothing to a write. An idle cluster sends the object store too few requests
to show an outage, so each poll reads one small object.

Aborting the browser's request did not stop a query: a forwarded message cannot be withdrawn, and a running batch checked only its
deadline. A cancellation message would need an id and a table entry for forwarded requests. Instead the console's queries use
the HTTP proxy that imports use, so a disconnection reaches the owner, where any abandoned batch now stops.
