# A claim of a rolled-back manifest could repeat its epoch

- **Found by:** a model that reviewed earlier fixes and had not written them.
- **Symptom:** A partition manifest is put back to its version before a claim, and another host's claim of that version is already under way. That claim passed the epoch record, without the first claimant's commits. This was shown only in a test. On a running cluster, four rollbacks around a failover gave 503 or every row.
- **Cause:** The record had only the epoch and the replay start, which both claims share.
- **Fix:** The record also names the claim's log, in a field that earlier records lack. The rollback of a compaction, release or rotation of restore points stays accepted, since that version describes the same commits.
- **Test:** `an_epoch_is_not_served_twice_after_the_rollback_of_its_claim`.
