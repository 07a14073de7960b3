# Simulation and models

## Problem

The promises rest on five crates and on faults that coincide rarely. Tests on real processes cover a few fault
combinations per minute and cannot be replayed.

## What to simulate

- **The state machines alone.** A dedicated driver runs 46 scenarios in 0.4 s. It stays, as the protocol's unit
  tests, but it leaves out claims, checkpoints, garbage collection and the disk format.
- **The async crates on tokio's paused clock**, with an injected network, disk, object store, clock and randomness. The
  only hook that this added to production code is a gate in `TaskScope`, which pauses a process. A seed covers about 16 s of
  a cluster's life in about 0.13 s of one core. 3,000 seeds, each run twice, gave identical traces.

The second was chosen. Five of the seven product bugs below were outside the state machines.

Each seed enables a random subset of the fault kinds and draws very small limits and intervals, so that rare mechanisms
meet. The history checker needs no search: each write makes a unique version, and each answer names the version it saw.

## Checking clients is not enough

The first 3,200 seeds passed, which said little. With five copies, a bug that loses one copy reaches a client only if
other faults remove the rest. So two more checks were added. One follows appends and acknowledgements on the wire, and
requires three copies of every confirmed batch in the recorded ensemble at all times. The other cuts the power of a copy of
a random disk and reads back what that relay has acknowledged.

Sixteen mutations then measured the sensitivity. The subtlest, ignoring boot ids, fails 3 seeds in 1,000, so the 100
seeds of a test run would miss it. That is why each mutation also has a named scenario.

## What the first large run found

Seeds 0 to 129,999 at e439bbd had 55 failures. Three more bugs came from smaller runs.

| Seeds | Cause | Fix |
|---|---|---|
| 1 | **Lost write.** A relay with a failed sync reported an empty tail, beside a wiped disk and an old one. | c67fe63 |
| 1 | A claimer paused, was superseded, and then restored an entity as empty because its segments were pruned. The output gate hid it. | 13dca7c |
| 4 | A replaced coordinator's facts were never forwarded, so a node stayed unready. | 13dca7c |
| 1 | A superseded process looped forever within one poll. | 85c932b, after a wrong first guess |
| a scenario | The sweep sealed a healthy log right after a partition healed. | 9425e57 |
| a later run | A counter overflowed after a log ended. Only a build with overflow checks shows it, so large runs now use the dev profile. | afe8187 |
| a later run | After a change to the directory, a member polled its coordinator in a busy loop. | 1c122e1 |
| 40 | Simulator: the drawn load exceeded what the drawn fragment window can carry, so calls timed out without any fault. | Liveness is checked under a load that fits. |
| 7 | Simulator: a breakpoint fired after the faults had ended. | Breakpoints end with the faults. |
| 1 | Simulator: its host read pages of a database that it had deleted meanwhile. | Only truncated pages are excused. |

After these fixes, seeds 0 to 19,999 pass at 1c122e1, and seeds 0 to 119,999 at c4085fc and again at 62dddb5 (dev profile,
3,195,618 faults, 29,117,916 confirmed writes, 1,134,140 closed logs, 6.1 core-hours). Several of the bugs appeared once
in 130,000 seeds, so a run of that size does not rule out others as rare.

The first corrections of the simulator were too lenient, as a review by another model showed: they removed the overload
during faults too, and excused every error of a read beside a write. Both were narrowed (078df8b).

## Standbys

A successor that finds its prepared pages wrong restores the entity from the archive (S3), so a client sees almost no mistake of a
standby. Scenarios that only ran the checkers would pass with a standby that does nothing. Each one therefore asserts who took over,
whether the prepared pages were used, and that the standby never started its file again. For that, the simulation records a few of the
product's metrics.

Two first drafts were wrong. One took the first segment that a standby downloaded for the whole predicted tail, which can have
several. The other assumed the size of a seeding step. Their assertions on the reached state failed as soon as the timing changed.

5,000 seeds with standby faults had no violation. Their warnings showed one fault that costs only time: a stale standby dropped its
prepared pages during the takeover, because it paired its old partition manifest with a log that had since been pruned.

The scenario of a resend across a deletion holds a read. A *write* that is resent after its entity's deletion is applied again, since
a deletion forgets the idempotency keys.

## The entity runtime

The runtime could have had a simulator of its own, on the in-memory log of its tests. That log would have needed models of leases, seals
and moves. Instead the runtime replaces the page-array host in the existing simulation, and meets all its faults. A seed takes about 0.5 s
of one core.

A turn takes no virtual time, so no queue would ever form. A script therefore states its CPU time, and the host's next slice starts
that much later.

Three things kept a seed from replaying. Reading the code found the CPU meter and the random hasher of the entity table. Running each
seed twice found the third, in 5 of 60 seeds: tokio's `watch` channel wakes its receivers in a random order, and ordered calls waited on one.

The first 500 or so seeds found one product bug, against X4. A call with a key succeeded on an entity that did not exist, so its
instance kept the result in memory. The response then passed its deadline at the output gate, and was reported as `not_applied`. The
retry returned the old result after later writes. The same code reported `not_applied` for a success that had queued work in memory.
Both are now `unknown`.

Seed 0 catches four of the runtime's five mutations. Reads without a lease passed 100 seeds, because an entity of a superseded owner
nearly always had an unconfirmed write, which holds its reads at the gate. Some seeds now have 95% reads, and a scenario covers the case.

## Models

Recoveries and messages have no state in the log model. Whatever a relay has replied stays available for ever, and a
close may use any subset of it, which covers any number of recoveries and all message faults.

The first version distinguished wiped disks, old disks of every age and second processes, and had 345,440 states for one
batch and one restart. One worst case covers them all: the disk is empty, nobody notices, and the first process keeps
running. That has 139,488 states. Batches and leases multiply (18 million states for one of each), so the larger bounds
check them separately.

Uploads before the seal have no state either: any prefix that a relay has ever stored may be in the bucket, and a close may use
any of them. Three flaws record such a segment in the open log, end the log with it, or trim it. The first breaks no property that the
model had, since a recorded batch survives; it needed a new one, that an open log's segments hold only commits.

The models found no flaw in the rules. They do show the limit of P1: three damaged disks lose a commit.

## The simulator's leak

At d192b64c, one process with `--seed 700000 --count 3000` reached 97 GB and was killed by the kernel. It had reported no violation. The first guess, a seed that
loops, was wrong: 1, 4 and 12 seeds took 148, 334 and 1,124 MB. heaptrack shows that the `Simulator` and the object store outlive a seed, and that most bytes are the zstd
windows of `Simulator::link_decoders`. The reference that keeps them was not found. Clearing the decoders after a seed saved only a quarter of the resident memory with glibc's allocator, and was not committed.

The same seeds passed in processes of 25. A first run of `--stale-reads` in one process failed from about its 50th seed on, when allocations met a limit of 20 GB of address space; it passed in processes of 25 too.

`each_rule_has_a_mutation_that_random_seeds_catch` aborted at such a limit twice, the second time with the decoders cleared and 33 GB resident. By then it had caught R1 to R6, and no seed below 1,000 had caught `R2SkipMirror` or
`R2SkipAcknowledgedEnd`. With `PINDB_MUTATIONS` and processes of 10 seeds, seeds below 200 caught each of the other ten rules.

valgrind later showed that every node's `Cluster` outlives its seed, with its logs and archive: the services refer to each other, which is harmless in a node, where they last as long as the process. So the binary now
gives each seed a process, instead of teaching each service to end. Tests that call `run_seed` still leak, and stay below a few hundred seeds.

No random fault could catch the two R2 mutations, because both guard against the same damage on every relay that has a commit, and random faults damage at most two. `--relay-files` has that fault, with random settings and
times. Of its first 40 seeds, 9 lose a commit under `R2SkipMirror` and 17 under `R2SkipAcknowledgedEnd`. With independent outcomes for each unsynced sector, none did under the first: one relay's record of its end sufficed.

The mutation test then ran to its end, in 12 minutes, and caught each of the 16 rules. No seed below 1,000 caught `R7TrustAnyExitRecord` or `R9SkipReservation`, whose faults only their scripted scenarios have.
