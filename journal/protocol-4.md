# Protocol 4: explicit commit flags, and one previous release

## The problem

0.4.0 changed no format version, so three facts hid in other fields. Durable calls were a tag in the alarm's high bits, a key store's creation was the alarm `u64::MAX`, and an unfinished
import was a forged checksum: about 65 padding pages found by Gaussian elimination, or a nonce searched for 12 set bits, which one in 4,096 large databases has by chance. Two erasure bugs named the
missing field as their cause. Meanwhile about 44 checks served clusters that mix this build with 0.2.0 or 0.3.0, and no test ran two releases together.

## Where the format's version goes

Copies of one commit's metadata are compared for equality: in a batch, a segment, a layer, an index and a standby. A node of 0.4.0 must read all of them until it leaves, even those that a new node compacts.

| Option | Cost | Outcome |
|---|---|---|
| A version for each container, chosen by the cluster's version | The archive, its commands and the writer all need that version. A batch or block that is half built when it rises needs a second encoding. | Not built |
| The old encoding wherever it can express the value | No plumbing, but the tagged alarms and forged checksums would be written for ever. | Not built |
| Each value names its format, in the byte that was the alarm's `Option` tag | 2 more bytes per commit. Only the committing owner reads the cluster's version. Old values are copied unchanged. | Chosen |

The price is that 0.4.0's `archive` commands call a new block malformed instead of too new. This build's commands check the bucket's version first.

Format 1 cannot store the purge flags. They decode as set, since a needless purge is harmless and a lost flag is not. A new field is a flag or a third variant in `metadata.rs`.
One release from now, `storage/src/replacement/format_1.rs` can go. The encoder in `metadata/format_1.rs` stays as long as compactions copy old values unchanged.

## Telling a stopped cluster from a running one

A crashed cluster of 0.3.0 and a running one have the same bucket.

| Option | Outcome |
|---|---|
| Refuse while a registration names an old version | A stopped cluster could never start. |
| An option with which the operator declares the stop | The default would fail, and a wrong declaration is not caught. |
| Connect to the registered ports | Before 0.4.0 only coordinators have an address in the bucket, and starting nodes would take each other for the old cluster. |
| A handshake with the coordinators for 5 s, then a read of the identity | Chosen. A new node answers only after the raise, so an answer with an unraised identity is from the old cluster. |

An old process that the probe misses is refused and superseded, like one that starts during any raise.

## Wrong guesses

- **"Metadata is only ever postcard."** Hosts exchange listings as JSON. With the new encoding, 0.4.0 listed every alarm as null, and this build dropped 0.4.0's replies. 412 tests passed, and the
  second run of the rolling upgrade found it. Its client had retried until it met an old node, so it now asks every node. Listings have their own type.
- **"A failed node's partitions go to the other node of its site."** That is only a preference. The test kills the only node of a release instead, so its successors must be of the other one.
- **"Five of six nodes can start after a crash."** R7 waits for every relay once all have restarted. The late node is tested after a shutdown.
- **"Every node of the old version blocks the raise."** A removed one does not. The simulation's first checker failed on that.
- **"A flag that cannot be cleared only needs a later purge."** Each purge in a mixed cluster scheduled the next, so an idle cluster never became idle (runtime seed 1118 with `--upgrade`). They now wait for the raise.
- The version took 25 s to rise after a late node had started, because a failed attempt waited 30 s. The delay now starts at 1 s and doubles.
