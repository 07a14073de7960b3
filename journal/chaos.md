# Checking real processes from the outside

## Problem

The model and the simulation run without real processes, sockets, disks, HTTP or the entity runtime. The promises are made to
clients, so one check had to see only what clients see. Its author, a model, wrote none of the server.

## Deciding linearizability

| Option | Result |
|---|---|
| A search (`porcupine-rs`) on every history | Not tried on full runs. A search is exponential in concurrent calls, and a failover queues hundreds on one entity. The crate also brings a benchmark framework as an ordinary dependency. |
| A workload that reveals its order | Chosen. Entries are unique and every response has a digest of its prefix, so one sort decides. Reading and checking 200,586 calls took 0.74 s. |

The search remains as the oracle: both agree on 50,000 small random histories, 14,224 of them not linearizable. Attempts
with one idempotency key count as one operation, from the first that was not refused to the first acknowledgement.

## Runs

All used development builds, whose overflow checks found the second bug below.

| Build | Runs | Calls | Faults | Runs with a violation |
|---|---|---|---|---|
| 3be05d2 | 149 of 60 s, 91 of them random | 5,247,875 | 1,782 | 110: bug 1 in 109, bug 2 in 3, bug 3 in 1 |
| 3be05d2 | Separate machines | 200,586 | 12 | Bug 1 |
| 3be05d2, commit groups off | Separate machines, disks capped at 600 IOPS | 122,205 | 9 | None |
| afe8187, then 90c7920 | 246 of 60 s, 186 of them random, all earlier seeds included | 8,639,111 | 2,919 | 7, all bug 3 |
| afe8187 | Separate machines, two runs, one with disks capped at 100 IOPS | 253,620 | 16 | None |
| After f248f54 | The 8 seeds that had hit bug 3, and 7 named scenarios for 25 s | 292,295 | 124 | None |

No run lost or doubled a write, applied a refused one, or left a ledger unavailable.

## Bugs found

1. **Commit groups gave wrong sequences.** After a failover a busy entity has a backlog, whose calls shared one commit.
   Two writes then returned one sequence, and a read returned the sequence of a write that it had not seen (length 268,
   sequence 269). The check stayed and the groups were removed (c16b221).
2. **A node aborted after its log was sealed.** The ended writer's last index fell, and a metric's subtraction overflowed
   (afe8187).
3. **`pindb archive verify` reported damage on a running cluster.** It read a segment that had been merged and collected
   meanwhile. All eight buckets were intact once stopped (f248f54). It failed about 4% of random runs, so eight passes are
   weak evidence on their own.
4. **`pindb archive` refused a configuration file without a node id**, such as `pindb cluster init` writes (f248f54).

## Can it fail?

A scratch build let an environment variable select one `Mutation`. Each ran once, with seed 1, for at most 32 s of faults.

| Broken rule | Scenario | Result |
|---|---|---|
| R1 confirm before a quorum | `no-quorum` | Lost writes |
| R2 acknowledge before the sync | `cluster-crash` | **Passed**: a killed process keeps its page cache |
| R2 | Two power losses of all machines, 100 IOPS | 5 lost writes; none with the real build |
| R3 reuse batch indexes | `no-quorum` | Unavailable ledgers |
| R6 leases never end | `isolated-owner` | **Passed at first**; not linearizable with the probe |
| R6 | `paused-owner` | **Passed**, also with the probe |
| R7 seal too few; R8 take the shortest tail | `owner-and-relays` | Lost writes |
| R7 trust restarted members | `old-disk` | Lost writes |
| R10 trim before recording | `object-store` | Unavailable ledgers |
| R11 assume that a failed put applied | `object-store` | A node exits repeatedly |
| R12 admit everything | `backpressure` | No refusal was counted |

## Wrong guesses

- That random reads would catch a stale owner. With an isolated owner, busy ledgers have unconfirmed commits, so the
  output gate holds their reads whatever the lease says. The probe writes an idle ledger through the successor only, and then
  reads it at the old owner. Only the last 122 of the 246 runs had it, and no run on separate machines did. A resumed owner
  probably learns of its seal before it serves a queued read; that was not confirmed.
- That a response's sequence always belongs to the ledger. Through a proxy entity it is the proxy's, which gave 214 false
  violations in the first run. Such calls now record no sequence.

The recoverer dies at a random time of a slowed recovery, not at each step in turn: steps are not visible from outside.

## Review of the storage differential test

Its author had stopped comparing two things. The suffix ` in <sql> at offset <n>` is added by rusqlite and dropped by the
product too, and the rowids of `sqlite_stat1` carry no statistics, so both changes kept the test as strict. But it also
skipped `sqlite_stat4`, and hid any error in reading `sqlite_stat1`. With both compared it passed 1,500 cases, and that
version replaced it.

## A failed call in `slow-machines`

At d192b64c, `--scenario slow-machines --seed 700000 --duration-seconds 30` failed on a machine with a load average of about 100. One of 19,817 calls, a forwarded write without a key, got `no_owner` with
the outcome `unknown` after 320 ms. No safety check failed. One rerun for the diagnosis passed. The probable cause [is fixed](bugs/write_fails_while_paused_owner_hands_over.md).

The owner had been found slow and was paused again. The logs show no failed path, and the duration matches `REPLY_GRACE_PERIOD` of 300 ms. So the probable cause is that the forwarder learned of the partition's
handover, and stopped waiting before the pause of up to 400 ms had ended.
