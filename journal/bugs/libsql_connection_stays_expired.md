# A libSQL connection got `STREAM_EXPIRED` forever after a failover

- **Cause:** The error had the status 400, after which libSQL's Rust client keeps its baton.
- **Fix:** The statements fail in a 200 response without a baton. Inside a transaction that happens only for a `ROLLBACK`, since the client's
  next statements would otherwise each commit. `get_autocommit` succeeds in that response, so that the client knows that its transaction has ended.
- **Test:** "a connection gets one STREAM_EXPIRED after a failover, and never leaves a transaction unasked"
