# A query fails on a node without peers

- **Found by:** a model that tested queries and had not written them.
- **Symptom:** A client's query failed with `no_owner` if its node was cut off, although another configured node could answer.
- **Cause:** The clients took every error line as final.
- **Fix:** After an error line of 429 or 503, they continue on another node from the last cursor.
- **Cost:** A query whose partition really has no owner fails after two timeouts instead of one.
- **Test:** "a query leaves a node that reaches no owner" in clients/conformance.
