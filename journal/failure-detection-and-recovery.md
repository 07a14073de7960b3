# Details of seals, failure detection and ensemble change

The lease has since been [separated from the failure timeout](short-leases.md).

The rules leave several choices open. Figures are in virtual time, with sites 10 ms apart and 40 ms per object store
request.

## A seal does not wait for the disk

A seal reply must not overtake appends that are waiting for a sync. A relay can either finish those syncs before it
replies, or reply with what is synced and never acknowledge the rest. The first makes a failover wait for a stalled disk,
so the relay does the second. The cost is that a few writes which could have been confirmed end with an unknown outcome.

## A failed disk still reports its tail

At first, a relay whose sync had failed answered a seal as *lost* with an empty tail. That looked conservative and was
wrong. One seed in 130,000 combined a failed sync with one wiped disk and one old copy on the three holders of a batch.
The old copy is undetectable, so only two members counted as lost, and the log was closed without a confirmed batch that
the first relay could have supplied. Such a relay now reports its true last index, and the recovery gives up on that tail
only when the relay answers that it cannot read it (c67fe63).

The model had not found this, because it has no state for a disk that has failed and is still readable.

## Votes

- Votes start at 34% of the lease period (60% until [failover-restore.md](failover-restore.md) needed the time) and count only once their sender has been silent for all of it. The early
  ones tell each member which others are alive, so exactly one starts the recovery. The log of a dead writer is closed
  in under 1 s.
- A relay that was paused sees a long silence when it wakes. Without a correction, a pause of all processes of a
  machine ends in a failover; the test for it fails when the correction is removed. The writer counts its timeouts in
  heartbeats for the same reason.
- Votes first counted on arrival. When a partition healed, three relays' votes raced the writer's next heartbeat, won, and
  sealed a healthy log. A vote now has to be repeated for a quarter of a period, which a real failure has done by then.
  The coordinators' sweep had the same race, 55 ms after healing, and now probes twice.

## Leases

Only heartbeats grant leases. Appends could too, but that puts a timestamp on the hot path and extends the lease by at
most one heartbeat interval.

A recovery waits for the (members − 2)-th earliest lease end among running members, not for the latest. Any members − 2
intersect every lease quorum, so two relays that still hear a cut-off writer do not add 750 ms to its failover.

## The joint quorum starts before the put

An ensemble is recorded only when three members hold everything committed. Under continuous load, members that are
farther away are always a few batches behind. With the rule alone, a move to relays 40 ms away was not recorded while the
load lasted. Commits now wait for both ensembles as soon as the candidate is within 200 ms. It then catches up in one
round trip, and no write in that test takes more than 45 ms.
