# Independent reviews

A model that wrote none of pindb first used it from the docs alone: it built a bank ledger, deployed it, migrated it,
deleted its rows and restored them, and sent about 200 odd or bad requests. It then read the request, transaction,
SQL guard, import and deployment paths of `node`, `runtime`, `javascript` and `storage`, and parts of the clients and
the command line. It did not read the page cache, the VFS, most of the scheduler and of `local-cluster`, or the console.
All timings are from debug builds on a loaded machine.

## Fixed

| Fault | Evidence | Fix |
|---|---|---|
| SQLite's standard table rebuild deleted every cascading child row. | `PRAGMA foreign_keys = OFF` does nothing in a transaction, so `DROP TABLE` cascaded. The response was 200. | The connection applies the pragma through `sqlite3_db_config`, and the commit runs `foreign_key_check`. |
| An acknowledged write was lost. | Call A wrote, caught a helper's error and rejected call B with it. B's failure rolled A's write back, and A returned 200. | See below. |
| `defer_foreign_keys = OFF` let a violation commit. | SQLite zeroes its counters there. | The same check at commit. |
| Uncaught throws committed. | A `.then` callback; a helper that threw a string or an older error; an unhandled rejection; any bundle that the CLI had not built. | See below. |
| An export of the entity `.` returned 200 with the description of the entity `database`. | `reqwest` normalizes dot segments on the way to the owner. | The proxy uses `hyper`'s client. |
| An export ignored `Pindb-Read: quorum` and its timeout. | Reading. | It passes them on. |
| A loop over `indexOf` passed a 1 s deadline by 17.7 s. | QuickJS polls every 10,000 steps. | See below. The next call now waited 0.02 s. |
| One turn could queue messages and requests without bound, outside the heap limit. | Reading. | 512 MiB per turn. |
| A refusal of a large upload (401, 404, 400) reached the client as a broken pipe, or as 503 `unknown`. | 8 of 8 requests. | Every unread body is drained for up to 5 s. |
| A node started right after `kill -9` exited. | Seen once, without its output. The old process's port is the likely cause. | Start-up waits up to 3 s for the ports and the lock. |
| With `blocked_nodes`, forwarding never fell back through a relay. | 8 of 8 calls got 503 `unknown`. Handshakes passed the simulated block, so no request was known to be unsent. | A handshake stalls while its peer is blocked. |
| `sqrt`, `floor` and the other math functions were missing. | The bundled SQLite lacks the flag, and `cargo install --git` reads no `.cargo/config.toml`. | Defined in Rust. |
| Splitting a long or unterminated trigger took quadratic time, with no interrupt. | Reading. | `sqlite3_complete` runs only after `END`. |
| A 1 GB import with `relay.max_disk_mib = 16` took 260 s. | It slept 1 s at each backlog refusal. | 50 ms; the import took 58 s (one run each). |

### Whose job is it?

The old rule matched an error to the job that created it. An error says nothing about which call a job works for.

| Option | Result |
|---|---|
| Roll back every job that ends with a throw | Simple, but it drops the writes of a helper whose exception is caught. Not built. |
| Count the `catch` clauses that see an error | `allSettled` and promises that are awaited later escape it. Not built. |
| **Carry the call's id across each `await` and `.then`** | A failure rolls back only a job of the same call. |

Medians of five runs of 200,000 iterations, in three alternating pairs: awaiting a helper took 203, 250 and 295 ms before
and 251, 298 and 291 ms after; a `.then` took 474, 433 and 307 ms before and 540, 554 and 493 ms after.

### Polling QuickJS sooner

Wrapping slow built-ins would cost every call and miss `===` on long strings. The countdown is a private field, so the
engine finds it once, as the only word of a context that falls by 123 over 123 calls. It then lowers it in proportion to
the heap's largest block. The first attempt marked the context with `JS_SetContextOpaque` and crashed: `rquickjs` owns
that field. The first test looped over `indexOf`, which uses `memchr` and finished within the limit on an idle machine.
It now uses `lastIndexOf`, with the same limit and sizes, and fails if the countdown is not lowered.

## Left

- The timeout of an import, restore or fork covers only the wait for an owner.
- That 1 GB import left 5.7 GB in the data directory, which includes the bucket.
- A node that cannot reach a live owner waits for a handshake timeout before each call goes through a relay.
- `wall_clock_offset_ms` shifts `Date.now()`, but neither `new Date()` nor SQLite's clock.

## Second review: the changes since 7eb0119

Another model, which also wrote none of the code, read the diff of `archive`, `client`, `cluster`, `javascript`, `node`,
`object-store`, `protocol`, `relay`, `replication`, `runtime`, `storage`, `transport`, `bench`, `local-cluster`, the clients and
the command line. It did not read `peer-bench`, the scripts, the examples, or most changes to the docs and the journal.

### Fixed

Each has a test that failed before the fix.

| Fault | Evidence | Fix |
|---|---|---|
| Two entity calls could run out of order. | After a seal, a read got `not_owner`, which the router repeats at the next owner, while the write after it got `unknown`. The repeated call would see that write. | The call waits until its stream has no running call, and fails with `unavailable` if a later one may have had an effect. |
| Ordered calls deadlocked under load. | With `wait()` running, 600 other streams evicted its position, so `notify()` waited for its result. Both failed after 30 s. | A stream with a running call is never evicted. |
| Every async result stayed on the heap until a cycle collection. | A promise's entry in the `WeakMap` referred to the promise. With 11 of 16 MiB in use, the 49th call that returned 100 kB got `limit_exceeded`. | The entry is a copy of the waiter's fields. Its cost in time was not measured. |

For the first fault, failing the call whenever the entity had committed since its arrival would be simpler. It was not built,
because a planned move of a busy entity would then fail its queued calls.

`relay/mod.rs` had 486 lines and was split. The docs lacked the failure detector's allowance and two limits.

### Assumptions checked in the source

- SQLite's journal checksum samples bytes 96, 296 and so on, so it misses the change counters at 24 and 92 that commits omit.
- `SQLITE_FCNTL_RESET_CACHE` works only outside a transaction, which the connection asserts. It is now the only guard against a
  pooled connection's stale pages, and it runs after a change of database or version, a rolled-back write and a discarded commit.
- `sqlite3_blob_write` accepts the null handle of a failed open.
- QuickJS marks a `WeakMap`'s values through their keys, and collects cycles when the heap has grown by half.

### Wrong guesses

- That a transaction which undoes its writes now yields no commit, and so closes its connection. Unchanged pages are still
  logged. Only a transaction that writes nothing but an unchanged header page does that.
- That a tail uploaded after a false suspicion could mislead a point-in-time restore or the garbage collector. Both use an
  unrecorded segment only up to the pruned index, and replay accepts overlaps. R10 as worded holds for recorded segments only.
- That the staging limit deadlocks with the background permits. A blocking worker gives up its permit, and does not wait for
  another while it holds the limit's mutex.

### Fault tests

Every edit to an existing fault test adapts a signature, moves code into a helper, or adds assertions or cases. None changes a
limit, a timeout or a seed. The simulated host now also lingers, throttles and restores from the read cache, so a seed gives
another history than before. The key index's unit test expects 8 to 40 buckets instead of 20 to 160, for buckets four times as large.

### Left

- A damaged block keeps its partition's checkpoints or compactions failing (from reading, not tested).
- An application's own cyclic garbage can still reach the heap limit.
- The monitor of CPU pressure lives in `transport`, although it also paces the log's batches.
