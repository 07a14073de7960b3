# A read-only call commits its constructor's writes (open)

- **Found by:** a model that compared the promises and had not written pindb.
- **Symptom:** A call with `Pindb-Read-Only` committed the row that the constructor inserted.
- **Cause:** The constructor and pending migrations run with write access, for whichever event comes first. The manual of 0.3.0 says so.
- **Attempt:** A turn that answered only read-only calls, left the instance idle and sent nothing was rolled back, and its instance dropped. Reads that depend on
  `CREATE TABLE IF NOT EXISTS` still worked. But `the_seed_rows_that_a_read_only_call_returns_are_durable` failed: the call returned a seed row, and a later SQL read
  found none. That breaks linearizability (P2), and the rule that no output precedes the commits that it has observed (R1). The change was discarded.
- **Why no variant works:** A constructor can keep what it wrote in a field, so the runtime cannot tell whether a result depends on the write. A result that does must follow
  the commit, be unrepeatable as above, or be refused. A refusal fails `a_constructor_can_write_before_a_read_only_call`, which is a program that follows the manual of 0.3.0.
- **Scope:** A token with only `sql-read` cannot call methods, so it runs no constructor. It can still start pending migrations.
- **Test:** the case `read_only_call_runs_writing_constructor`.
