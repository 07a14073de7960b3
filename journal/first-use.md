# First use and the upgrade from 0.1.0

A model that wrote none of the code followed the README, built a lending library, and upgraded data from 0.1.0 (7eb0119).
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
