# The rest of an aborted Hrana transaction committed

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** After `OR ROLLBACK`, `RAISE(ROLLBACK)` or the heap limit, a credit committed without its debit.
- **Cause:** The stream returned to autocommit, as SQLite does, although the manual says that later statements fail.
- **Fix:** The stream stays in an aborted transaction until `ROLLBACK`, `BEGIN` or a failing `COMMIT`. Cost: until then it holds back the entity, like any interactive transaction. No message or baton changed.
- **Test:** `no_statement_of_an_aborted_transaction_commits` in crates/runtime/tests/runtime/sql_differential.rs; the case `hrana_aborted_transaction_commits_later_statements`.
