# An overload of all nodes sent too many requests to the object store

- **Found by:** the fleet simulation, after epoch records had added a read and a put to each claim.
- **Symptom:** `cluster_recovers_after_an_overload_of_all_nodes` counted about 15,400 requests, against its limit of 14,400. Version 0.3.0
  had 13,000, with single runs at 13,900. Each figure is the mean of seven to nine runs.
- **Cause:** Three kinds of request served no purpose. A claim read the epoch record although the owner was alive. Every relay read the log's
  manifest at each brief suspicion. A recovery that waited for seals kept its process duplicating all requests.
- **Fix:** A claim reads the record once it knows that it will write (14,500), which costs a claim without a warm manifest one more round trip.
  Relays other than the first read the manifest once a quorum suspects the writer (13,400). A recovery expedites requests from its first put on
  (12,100). Two guesses changed nothing and were dropped: caching closed logs, and skipping probes while `is_congested`, which polls that time out do not set.
- **Test:** that scenario, unchanged.
- **A second cause:** The count varies between runs of one seed. It was later 11,800 to 15,500, above the limit in 2 of 13 runs, and about 3,200 of
  the requests in the worst run read progress records. Skipping those reads in `recover_log_if_silent` and in a writer's poll of its own log
  changed the mean only from 13,200 to 13,000, and was dropped.
- **Its fix:** Polls by relays, recoveries and writers read the record at most every 5 s, and otherwise compare with the latest version that their
  process has seen. Requests in the scenario's traces fell from a mean of 12,800 (9 runs, at most 13,728) to 11,800 (18 runs, at most 13,285).
  A poll can notice a rollback up to 5 s later. A model that read the change showed that a recovery could then close an earlier version, so a close
  after such a poll reads the record first. That delayed a failover by one read, so an ensemble's first relay always reads the record.
  The tests are `a_poll_of_a_log_manifest_makes_one_request_and_detects_rollbacks` and
  `a_rollback_that_a_poll_has_missed_is_detected_before_the_log_is_closed`.
