# Reports that had no fix

| Report | What was tried | Result |
|---|---|---|
| Other column names than SQLite's after a failed `ALTER TABLE` | 72 combinations of a failure and a transaction, against SQLite 3.55 | Not a bug. In six, the reference named the rolled-back column, because the checker read the names before the first step, which prepares the statement again. pindb reads them afterwards, and agreed with `table_info` and the rows in all 72. |
| `drizzle-kit push` and Python's `executescript` discard a refusal | Nothing new. [Eleven kinds of failure](libsql-foreign-keys.md#a-library-that-discards-the-refusal) were all hidden by `executescript`. | A limit: no response decides a tool's exit status. Accepting the pragma would delete child rows, and `ALTER COLUMN … TO` is [a feature of libSQL](bugs/drizzle_cannot_change_column.md). |
| A message that is interrupted after a commit stays `stopped` | On paper: repeat it, resume it, or defer its commits to its end | A limit. A repeat applies the first turn twice. Resuming needs recorded steps, which a durable method has. Deferring would let a `fetch` leave before the writes that it has seen are durable, and a failover would then repeat that `fetch`. |
| No limit stops a Rust entity that never polls | On paper: cancel the thread, or end the process | A limit. Cancelling unwinds through Rust frames and SQLite's locks, which is undefined behaviour. Ending the process turns one stuck entity into a failover of all the host's entities. |
| `Duration.toLocaleString` of the Temporal polyfill gives ISO text | Nothing | It is the polyfill's fallback without `Intl.DurationFormat`, which the manual lists as absent. |
