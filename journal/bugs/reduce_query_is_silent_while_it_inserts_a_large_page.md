# A query with reduce is silent while it inserts a large entity's rows

- **Found by:** a model that tested queries and had not written them.
- **Symptom:** No line came for 3 s or more, and after 5 s the clients started the query again.
- **Cause:** The insertion was awaited without the progress timer.
- **Fix:** The timer also runs during it. The insertion no longer counts against the statement's timeout either.
- **Test:** `a_reduced_query_sends_lines_while_it_inserts_an_entity_s_rows`.
