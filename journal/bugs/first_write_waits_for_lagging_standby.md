# A large entity's first write after a failover waited for its standby's backlog

- **Found by:** a model that measured failovers on a local cluster.
- **Symptom:** An entity grew by 1 GB, and its owner died 15 s later. With the object store at 100 MiB/s, the first write took 6 to 10 s in half of the runs.
- **Cause:** In those runs the entity counted as busy, so the standby prepared its pages, at 32 MiB/s, and was hundreds of megabytes behind. The restore waited until those pages had caught up. The standby's index lagged too, so it also took every segment since then for the log's tail, and that download delayed the claim.
- **Fix:** While prepared pages lack a layer, a page is read from the archive, unless they catch up first. The tail starts at the latest known checkpoint. The write then took 0.5 and 0.6 s; with only the first change, 5.4 and 6.0 s.
- **Test:** `a_call_does_not_wait_for_prepared_pages_that_are_behind_the_layers` and `a_lagging_standby_downloads_no_tail_that_a_checkpoint_has_replaced`.
