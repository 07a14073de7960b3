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

- A damaged block keeps its partition's checkpoints or compactions failing (since addressed: [archive damage](archive-damage.md)).
- An application's own cyclic garbage can still reach the heap limit.
- The monitor of CPU pressure lives in `transport`, although it also paces the log's batches.

## Third review: the changes since c32c107

A third model, which wrote none of the code, read the diff of every crate, client and script up to 6d9de61, except the bodies of the
new archive repair tests and of one client test. It also read the load generator's pacing, statistics, workload, verification and
usage code, the PostgreSQL peer with the comparison's summary, and the benchmark, soak, release and test scripts. It did not read
the workerd peer, the sweep, the plots, the text reports, or most changes to the docs and the journal.

### Fixed

| Fault | Evidence | Fix |
|---|---|---|
| A call could wait until the next submission, although workers were free. | Beside two running workers, a new task waits 750 µs for a third, but nothing armed the monitor. With two turns that never yield, the new test's task had not run after 20 s. | The monitor is armed for such a task. The cost in CPU time was not measured. |
| A well-behaved HTTP/1 client could lose its connection during another client's flood. | Reading: a large body in a new connection's fourth request counted as many unread requests. | HTTP/1 ends the probe. The unit test has a case for it. |
| The benchmark's longest gap ignored a stall that lasted until the end of the run. | Reading: only a success ended a gap. | The end of the run ends one too, with a test. |
| A repeated fleet load could count an earlier load's writes. | Reading: the report of a generator that did not run again stayed in the archive, and the summary adds all reports. | Reports are deleted first. Not run on a fleet. |
| `scripts/measure-targets` understated CPU time if a node's metrics timed out. | Reading. | It prints `inf`. |
| `scripts/soak` passed `PINDB_URL` on, which would direct its load to that cluster. | Reading. | It clears the `PINDB_` variables. |

### Formats and assumptions

- `Registration.partitions` is a new field of a JSON manifest, with a default. No other stored format changed. The relay's
  checksum has a new implementation, which a property test compares with the old one.
- The three new cluster requests are appended to their enum, so the others keep their encoding. An old node drops them without a
  reply, and so is not offered as a successor or given an optional move. The changelog says so. This is from reading.
- `base64` and `twox-hash` both detect AVX2 at run time, and no build sets `target-cpu`.
- In QuickJS, the promise is the first field of `JSPromiseFunctionData`, as `get_reject_target` assumes. The struct is private, so
  each QuickJS upgrade must check it again. The hook after a thenable's `then` runs while its exception is still pending.

### Wrong guesses

- That a second call which joins a held transaction could be acknowledged and then rolled back. In 17,640 cases (21 paths,
  4 throwers, 5 callers and 42 timings of the second call), none lost a write or read one that was rolled back. The suite keeps 147.
- That a timer of a moved connection could outlive its thread's runtime. Those threads last as long as the server.

### Changed tests

| Test | Change | Verdict |
|---|---|---|
| Fleet scenarios | Split into files. | The same lines, apart from imports, visibility and comments. |
| Log model | More actions, flaws and properties. | Stricter. |
| `idle_instances_are_evicted` | 12 admitted instances replace 50 single calls. | As strict: fewer instances must cause the eviction. It also passes with 50, in 10 s. |
| The pacer's interval | 1,250 instead of 1,000 µs at 10,000 commits/s. | Follows the new rule that a commit counts as at least 1,000 bytes. The tolerance is the same. |
| Forwarding limits, refusal delays, lagging threads, thread moves | Rewritten or moved with their code. | Each property is still asserted. |
| CPU pressure | The quota case moved to `cpu_meter.rs`. | As strict. |

The other edits only add cases or assertions. No fault test's limit, timing, workload or seed changed.

### Left

- Two helpers that throw the same value in one turn share one `catch`. A call that failed with `throw 'x'` through `Promise.race`
  kept its write, with the outcome `unknown`. Telling them apart needs an identity for each throw.
- An async generator that throws before it writes still aborts the instance, if its caller has written and nothing catches.
- An HTTP/2 client's large fourth request on a new connection can still be paused during a flood.
- In `cluster` and `runtime`, `Reservations`, `SuccessorPlan` and the scheduler each have their own constant for the rate of first calls.
