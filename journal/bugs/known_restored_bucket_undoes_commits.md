# The restore of one bucket undid commits

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** One bucket had an outage and returned. The restore of another then lost an archived row, and revived a revoked token.
- **Cause:** The returned bucket kept its earlier cells, and so agreed with the restored one.
- **Fix:** [Q8](../lagging-buckets.md): a process that sees a lagging cell resends the chosen one. Two faults still undo a change if the restore
  precedes the catch-up: two buckets then show a state that they really had.
- **Cost:** During an outage, each node reads the bucket's marker once a second.
- **Test:** `a_returned_bucket_is_caught_up_so_that_the_restore_of_another_undoes_nothing` and
  `a_bucket_that_is_emptied_during_its_catch_up_gets_no_value` in crates/archive, and the model checks `register/catch-up-*` with the mutation
  `ResendOverPromise`.
