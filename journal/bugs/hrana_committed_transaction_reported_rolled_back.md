# A committed transaction was reported as rolled back

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** After a failover during `COMMIT`, the next request with the same baton got `transaction_closed`.
- **Cause:** Inside a transaction, the new owner discarded its doubt about the baton.
- **Fix:** If the entity has committed since the baton was issued, the answer is `stream_expired` with `unknown`. Otherwise the
  rollback is certain.
- **Test:** `a_committed_transaction_is_not_reported_as_rolled_back`; the case `hrana_committed_transaction_reported_rolled_back`.
