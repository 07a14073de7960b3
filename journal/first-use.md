# First use and the upgrade from 0.1.0

A model that wrote none of the code followed the README, built a lending library, and upgraded data from a late build of 0.1.0 (7eb0119).
All runs shared 12 busy cores, with their data in RAM.

## What was tried

| Check | Result |
|---|---|
| Deploy, a broken migration, a good one, a refused rollback, `DELETE` without `WHERE`, restore by time and sequence, fork, export, import | As documented. |
| 1,734 calls on both versions: values as results, bindings, clones and exceptions; cursor methods; async control flow; malformed JSON | The same answers, except for those below. |
| `pindb.toml`, a node's configuration, a module, a token file and a SQL script, saved with other line endings, byte order marks and characters | The same result or a named cause, except for CR in SQL. |
| A crash of 0.1.0 on 5 nodes, then the new binary. 1,502 entities, one of 105 MB, 9,000 idempotency keys, 250 alarms, checkpoints, a token, a secret and deployments. The object store failed during the last 1,551 writes, so only relays had them. | Equal contents, two byte-identical exports, every key's first result, and each of 50 due alarms once. Restores to before the upgrade matched in two of three runs; one hung (below). |
| A rolling upgrade of 7 nodes under load | No acknowledged write was lost. All 4,966 answered client writes succeeded, and no answer took over 0.3 s. 577 of 4,431 calls between entities failed, as the changelog warns. |

## Faults

**A point-in-time restore could deadlock.** The upgrade check passed at first. It was repeated only to confirm that checkpoints
existed, and a restore of 100 MB then gave no answer in 90 s. The first guess, low-priority threads on a busy machine, was wrong: the
owner was idle. Restoring the same commit twice reproduced it, also in 0.1.0. A target behind the latest checkpoint reads segment
indexes through a buffered stream, which polls its futures only while its consumer waits for it. Four of them held the four decoder
permits, and the consumer then asked for one. Failovers use the same permits, so that node could not have opened a partition either.

| Option | Result |
|---|---|
| More permits, or none for the consumer | Not built. More permits only need more restores, and an exemption leaves the trap for the next caller. |
| Spawn a task for every decoder | Not built. It adds a thread switch to each step of a failover. |
| **The work owns its permit, and a task waits for one only if none is free** | Four restores in a row take 1.6 to 1.9 s each. The single-threaded simulation always finds a free permit, which is also why it never saw the deadlock. |

**The tutorial's test failed under CPU load.** The guess was that `pindb dev` reports a reload too early. Eight copies of the test on two
cores gave one failure, at another step: a call without an idempotency key reached the killed owner's connection, and so had the
outcome `unknown`. That is right, and the tutorial's claim that `pindb call` retries was wrong. A default key would make every
read a commit ([clients](clients.md)), so the tutorial now passes one; a second model checked that the test is as strict. Eight of eight copies
then passed, on a less busy machine. The guess was partly true: a deployment waits 6 s for each node, and `pindb dev` discarded
the list of those that were late. It now names them, as `pindb deploy` does.

**A SQL script with CR line endings lost everything after its first `--` comment**, such as a `WHERE` clause. It is refused.

**The manual promised rolling upgrades** without the changelog's exception, and still said that calls between entities are unordered.

**`scripts/test` did not install `make`.** Page sizes needed no change: jemalloc's `configure` selects 64 KiB for Linux on AArch64,
and pindb's own `madvise` works in aligned steps of 512 KiB. That comes from reading; no such kernel was run.

| Difference from 0.1.0 in JavaScript | Decision |
|---|---|
| Replaced methods of arrays, promises and `sql` had lost their `name` or `length` | Fixed |
| `sql.exec(undefined)` complained about surrogates | Fixed; it names the type |
| A column named `__proto__` is kept, and the argument keys `é` and `Ã©` stay distinct | 0.1.0 was wrong; now in the changelog |
| Guarded array methods read `length` twice, and `await` reads its operand's prototype | Left, and in the changelog. Only a getter or a `Proxy` can tell. |

## Left as it is

- During a rolling upgrade, 0.1.0 logs "dropped a message" for relay messages that it cannot decode, 154 times in this run.
  The only new kind is the report of a relay's capacity.
- One listing of entities answered 503 during the rolling upgrade, as the manual allows while a partition has no owner.
- Not tried: a downgrade, `scripts/test` on a fresh machine, and a whole run of `scripts/build-release`.

## Second use: an auction house

Another model repeated the check on a clean build of a243028, on the same 12 cores at a load average of 35 to 100. Its times show only
orders of magnitude. The auction and the generated programs ran on development builds of about that commit.

| Check | Result |
|---|---|
| 60 concurrent bids behind a hand-made mutex, with retries, timeouts, calls that are not awaited, an alarm and a WebSocket; a blob of 1 MB | The answers, the rows and the socket's messages had the same 13 bids. |
| A broken migration, a good one, `UPDATE` without `WHERE`, a restore by time | As documented. |
| The runbook for a damaged block, partition manifest and log manifest, under writes | All 81, 48 and 96 rows remained, the last two after the owner was killed. Bucket versions were not tried. |
| Rust client: bursts of 10,000 calls to one entity and 20,000 to 2,000 | All succeeded once, in 2 and 3 s. |
| 5,000 calls/s for 10 s to an entity that serves about 1,000 | In two runs, 27,041 and 33,782 of 50,000 succeeded within their 30 s, and none was applied twice. |
| Variants of `pindb.toml`, a module, a token file and a SQL script | The right result or a named cause. |

**A caught exception could lose its writes.** A generator combined 15 ways to write and fail, 29 wrappers (timeouts, mutexes, queues,
generators) and 6 callers, alone and three at a time. If a `finally` block waited for I/O and a wrapper hid the `catch`, the end of the turn
took the exception for uncaught. It aborted only if the thrower itself waited. Otherwise it rolled back, and the call then succeeded.

| Of 5,220 cases | Caught, writes lost | Caught, aborted | Call failed with `unknown`, writes kept |
|---|---|---|---|
| c32c107 | 0 | 0 | 428 |
| With c848a11 | 168 | 568 | 196 |
| **2cfcc0d** | 0 | 0 | 204 |

A rollback without an abort now needs proof that the exception has ended: it failed a call, was unhandled or lost a race. That alone would
have turned the losses into aborts, so the search for a `catch` also follows `reject` functions, async generators and functions with a call in
a default parameter. The 204 either reject without throwing, or catch the exception and pass it on; the guide now says that both can commit.

**The clients collapsed under a burst**, because each call opened a connection, and each timeout another.

| Burst | Before | With a bound on attempts in flight |
|---|---|---|
| asyncio, 800 calls | 511 failed; 11 s of CPU | None failed; 2 s of CPU |
| asyncio, 3,000 calls | Not done after 45 s and after 60 s | 7.9 s |
| TypeScript, 5,000 calls | Not done after 22 s and after 50 s at a load average of 100; done in 10 s in a later run | 7.8 and 8.9 s, at a lower load |

A plain limit was not built: it would deadlock calls that wait for a later call of the same client. An attempt therefore counts for one second.

**A second damaged manifest got no copy.** The copy in the runbook was named `000000000000`, although the manifest had version 1. An owner
does not know the version until it has changed the manifest, and saved a copy only if its name was the greatest. After an earlier repair
and a failover, the only copy was thus an outdated one. The name now begins with the owner's epoch.

**Left as it is:** during the overload, calls to other entities through the same Rust client took up to 13 and 14 s. Through a separate
(TypeScript) client they took at most 68 ms. The manual advises a separate client.
