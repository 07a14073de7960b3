# Chained libSQL transactions starved other calls

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** While a stream sent `COMMIT` and `BEGIN` in one pipeline, waiting calls reached their deadlines.
- **Cause:** A request ran in one job, so the entity was never free between its two transactions.
- **Fix:** If jobs have waited for the first transaction, the request stops before its next `BEGIN` or `SAVEPOINT`, also inside a
  script, and continues behind them. Cost: its response waits for those jobs, and a move in that interval makes its outcome
  `unknown`.
- **Test:** `a_waiting_call_runs_between_the_transactions_of_one_request`; the case `hrana_chained_transactions_starve_calls`.
