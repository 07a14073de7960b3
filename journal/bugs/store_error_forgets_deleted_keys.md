# One object store error discarded a deleted entity's keys

- **Found by:** a model that tested recorded requests against the promises and had not written the code.
- **Symptom:** After a failover and 0.6 s of store errors, a resent write was applied again and recreated its deleted entity.
- **Cause:** Any failure to read the entity's history, or a read of over 5 s, was final.
- **Fix:** After a transient error, the waiting requests other than deletions get `unavailable`, and the next one reads again. The read has the timeout of
  any restore. A deletion that cannot read the keys also falls back to the history. Cost: for 10 minutes, a deleted name whose keys are
  not in memory needs the object store.
- **Test:** `no_read_error_admits_a_retry_after_a_deletion`; the case `store_error_forgets_deleted_keys`.
