# Reports that had no fix

A model that wrote none of the arguments tried to refute each. Its verdicts are model-labelled, and it built none of the fixes that it names.

| Report | What was tried | Result |
|---|---|---|
| Other column names than SQLite's after a failed `ALTER TABLE` | 72 combinations of a failure and a transaction, against SQLite 3.55 | Not a bug. In six, the reference named the rolled-back column, because the checker read the names before the first step, which prepares the statement again. pindb reads them afterwards, and agreed with `table_info` and the rows in all 72. **Review: stands,** since SQLite may prepare a statement again in its first step. |
| `drizzle-kit push` and Python's `executescript` discard a refusal | Nothing new. [Eleven kinds of failure](libsql-foreign-keys.md#a-library-that-discards-the-refusal) were all hidden by `executescript`. | A limit: no response decides a tool's exit status. Accepting the pragma would delete child rows, and `ALTER COLUMN … TO` is [a feature of libSQL](bugs/drizzle_cannot_change_column.md). **Review: stands,** since a server cannot make a client report an error. |
| A message that is interrupted after a commit stays `stopped` | On paper: repeat it, resume it, or defer its commits to its end | A limit. A repeat applies the first turn twice. Resuming needs recorded steps, which a durable method has. Deferring would let a `fetch` leave before the writes that it has seen are durable, and a failover would then repeat that `fetch`. **Review: stands,** since a method without recorded steps can be neither repeated nor resumed after an effect. |
| No limit stops a Rust entity that never polls | On paper: cancel the thread, or end the process | A limit. Cancelling unwinds through Rust frames and SQLite's locks, which is undefined behaviour. Ending the process turns one stuck entity into a failover of all the host's entities. **Review: stands,** since only a process for each entity could stop native code safely. |
| `Duration.toLocaleString` of the Temporal polyfill gives ISO text | Nothing | It is the polyfill's fallback without `Intl.DurationFormat`, which the manual lists as absent. **Review: stands,** as a documented omission. |
| An isolated node accepts a revoked token | On paper | The node cannot learn of the revocation, and the response names it in `pending_nodes`. **Review: refuted as to the duration:** such a node still answered the token's stale reads from its replica after 90 s, and a lease would bound that, with 503 from a node that has confirmed its tokens with neither the bucket nor a peer for 10 s. A write that it held until its reconnection also committed, which a second check after the wait for a route would refuse. |
| Only the latest overdue cron tick runs | Nothing | A limit, which the manual of 0.5.0 stated too. **Review: stands as a rule,** since a replay of the earlier ticks is possible, but would give released programs a burst of runs after each outage. |
| A read-only request commits pending migrations | Nothing | A limit: migrations precede every request. **Review: stands,** since rolling them back would repeat them for each read, and would show random values that never commit. |
| Behind slow relays, a large commit gets 504 instead of 429 | Nothing | A limit: `unknown` after the caller's timeout is a true answer. **Review: stands,** since comparing the estimated wait with the request's deadline would make it rarer, but the relays can always slow down after the admission. |
| A later call overtakes a forwarded one whose former owner stalls for 1 s | [A wait of up to 1 s](bugs/planned_move_reorders_forwarded_calls.md) | Listed as a limit. **Review: refuted,** since the node can answer the earlier call with `not_applied` instead of sending it again after the later one. |
