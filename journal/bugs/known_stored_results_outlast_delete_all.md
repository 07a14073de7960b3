# A stored result outlasted `deleteAll()`

- **Found by:** a model that tested erasure and had not written it.
- **Symptom:** With over 200,000 stored results and a failover, a retry returned a deleted row.
- **Cause:** Later commits erased the older results. The response did not wait for them, and nothing recorded that they were due.
- **Fix:** The first commit adds a row that marks all earlier results as erased, and the last one removes it. The response waits
  for all of them, and any owner finishes an erasure after its first commit.
- **Test:** `an_interrupted_erasure_is_not_acknowledged_and_the_next_owner_finishes_it`; the case
  `known_stored_results_outlast_delete_all`.
