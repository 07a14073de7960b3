# The control plane

## Problem

Every node needs routes for 76,800 partitions. No node's traffic may grow with the fleet, and a failover must not wait for a
coordinator. The figures here are from `testing/fleet-simulation` unless they name real processes.

## Choices

Only the chosen options were built. The others were rejected by calculation.

| Question | Chosen | Rejected |
|---|---|---|
| Unit of replication | Single facts that merge in any order; a route is about 40 B | One versioned record per node with its partitions: about 1 KB per claim, sent to every node |
| Delivery | Long polls of a coordinator's feed, which are also the heartbeat and the round trip measurement | Digests at every heartbeat, which never match while anything changes |
| Reconnection | 512 bucket digests, in both directions | A snapshot of 3 MB to each of 60 members at each election |
| Election | A node stays with a coordinator that answers; the lower term yields when two meet | Following the manifest, which makes the halves of a split site depose each other for ever |
| Ownerless partitions | Entry `i` belongs to host `i % n`, which needs no message | Assignment by coordinators, which a cold start would have to wait for |

Without standbys and cluster time, the median node exchanged 4 messages and about 100 B a second at 120 hosts and at 2,400.

## Planned moves

The first version released a partition with one put and claimed it with a get and another put. Each partition also
requested its own final segment, so most waited for two uploads in a row. A hot flight stalled for 703 ms (one run on a
busy machine). In 8f16b5b partitions that move together share a segment, and the successor records release and claim
with one put, using the manifest that it read beforehand. That gave 356, 549 and 557 ms; three runs beside a compiler gave
527, 1,084 and 1,141 ms. The two changes were not timed apart. Four object store requests remain in series: segment, log
manifest, claim and the entity's last records. Going well below 500 ms needs the tail sent from host to host.

## Overload

200 real processes on a starved machine never recovered from an overload. A simulation that delays each message by up to
20 s reproduced the cause: 24 nodes sent 226,858 object store requests in 30 s. Each row includes those above it, and is one
seed.

| Change | Requests |
|---|---|
| No claims without a lease, none for partitions that already have a new owner, backoff in the sweep | 50,638 |
| A token bucket for warm-ups | 23,100 |
| Backoff in the sweep of logs | 24,635, no gain |
| Relays reuse a recent manifest read | 20,847 |
| No warm-ups after a host lost its own log | 18,236 |
| A former relay keeps a log until late messages stop; no log sweep without a lease | 15,743 |
| Reply timeouts follow the observed round trip; no warm-ups while that is high | 12,664 |

A request that timed out is usually still executed. Reassigning a claim after a fixed 250 ms therefore multiplied the work
exactly when there was no capacity for it.

## A restart of all nodes

It took about 150 s at 2,400 hosts. The floor is 22 s: 76,800 claims at 3,500 puts a second. The sweep scattered each log's
partitions over 32 hosts or over time, so every partition read every index of the log again. A trace showed a second cause
that we had missed: each claim also prefetched its data, with five reads.

| Change | 280 hosts | 600 hosts |
|---|---|---|
| Hosts take turns, and each claims the partitions in its previous log's segments | 9.8 s, 45,937 segment reads | 16.5 s |
| Prefetch waits until the claims are done | 8.4 s, 3,871 segment reads | 12.0 s, after the fault phases |

600 hosts took 26 s before. 2,400 hosts then took 39 s, or 63 s after the fault phases.
In the latter case nine tenths of the partitions have an owner after about 35 s. The rest
are left to the sweep, where each reads its log's indexes alone. They include the partitions without a record in their host's
last log, which two writes a second make common. Since b119fce a list of partitions in the node's registration covers those, at the cost
of a put after each change of ownership. It gave 10.0 s at 600 hosts, but only 59 s at 2,400: 5% of the partitions still come last, at 170 a
second, so that guess was at most part of the cause. Pacing the sweep at 3,000 claims a second took a first start from
33 s to 30 s.

### With standbys

600 hosts took 23 s again. These runs allowed 5,500 GETs a second, and each row includes those above it.

| Change | 600 hosts |
|---|---|
| A host reclaims with the result of its own log's recovery, and does not ask the relays whether that log is silent | 23.9 s, no gain |
| Standbys are chosen once at most 2,048 partitions lack an owner | 25.5 s, no gain |
| Standbys are chosen after the last claim, each host's at a random time | 10.2 s |

About 97% of the partitions had an owner after 10 s in the first two rows. The standbys' reads then exceeded the request limit, and the last claims failed with them. The
second row did cut a cold start's traffic from 6.7 to 1.7 MB per node, since hosts had published their standbys again after each claim.

## What standbys cost a fleet

The median node's messages rose from 4 to 10 a second, and its object store requests from 0.5 to 1.4. By calculation, eight standbys account for 3.2 messages and 0.8
GETs, since each is told about each segment and reads it, and cluster time for 2.4 messages. Asking three peers for the time instead of six, and repeating no update between
two segments, gave 8.7 messages. The GETs stay. Reading only merged segments would save most of them, but would leave up to a minute of the log to a takeover.

At 2,400 hosts those GETs are most of a limit of 5,500 a second. A run with that limit collapsed after its cold start, and claimed partitions could not be opened for
30 s. 24 hosts with the same limit per host reproduced it after 70 s of throttling. A standby that is not ready is updated every second, and each attempt read all
segments that it had missed. The requests grew from 2,500 to 8,000 a second in 160 s. With a backoff of 4 to 64 s they stayed between 40 and 430, but the standbys did
not all become ready at that limit. The run of 2,400 hosts was repeated only with 11,000 GETs a second; [Placement](../docs/internals/placement.md#simulated-fleet) has it. It was
stopped after the host's loss.

## Replacing a coordinator

A site's nodes waited 2 s for a dead coordinator, although its relays had closed its log after 0.6 s. The relay now tells them. At 600 hosts all nodes had the new
routes after 1.5 s instead of 2.6 s.

## Merges in lockstep

The median node made 1.6 to 2.0 object store requests a second at 2,400 hosts, and 0.4 at 600. We suspected rebalancing, but
nothing moved. Only the largest fleet's window contains the first segment merge, a minute after the start, which adds about 12
requests. And hosts that start together merged in the same second, far above the request limit, so most requests were retried.
A random delay of up to 9 s (441939e) gave 0.87, which is the other sizes' 0.5 plus one merge in 30 s.

## Bugs that simulation found

- Digests used a multiplicative hash. Partitions that differ only in their top bits collided and cancelled under XOR, so a
  new node never received their routes.
- A node that was cut off from its peers took "no relay answers" for "the writer is silent". When the partition healed, its
  pending seals failed over every host.
- A host that could send but not receive kept its relays from suspecting it, and served nothing.
- Facts of a replaced coordinator reached its successor but not the other sites.
- A successor that died right after its claim left all other nodes routing to the previous owner.
- A claimer that paused after its put could open a partition whose segments a later owner had pruned.
- Two loops could spin: one in a superseded process, and one on a cached hash that never matched.

## Open

Partitions are never merged. A returning host gets its partitions back only after a fixed delay.
