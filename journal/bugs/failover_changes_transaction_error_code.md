# A failover gave every request of a transaction `stream_expired`

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** On a busy entity, an INSERT after a failover got `stream_expired` with `unknown`, so a retry loop for 0.3.0's
  `transaction_closed` gave up.
- **Cause:** The baton's check ignored what the request holds.
- **Fix:** A request that cannot end the transaction gets `transaction_closed`. `ROLLBACK` keeps `stream_expired`: clients send it
  with the same baton after a lost `COMMIT`, and a success or `transaction_closed` would make them repeat a committed transaction.
  The changelog has the upgrade step.
- **Test:** `an_expired_request_that_cannot_commit_gets_transaction_closed`.
