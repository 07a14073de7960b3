# A query fails although each entity is within its timeout

- **Found by:** a model that tested queries and had not written them.
- **Symptom:** 32 entities of 0.3 s each failed a query with a timeout of 1.5 s: "node did not reply".
- **Cause:** A request's wait for the owner's permits counted against its reply timeout.
- **Fix:** The owner limits only the phases in which it works. The sender waits for as long as the owner confirms the request, which it asks after each timeout. Refusing a request that has waited was rejected: it would lose its position in the queue, and starve beside a query with a longer timeout.
- **Cost:** A new message, from protocol 5 on. A request is repeated for a timeout after its first failure, instead of after its start.
- **Test:** `a_query_s_wait_behind_other_statements_does_not_count_against_its_timeout`.
