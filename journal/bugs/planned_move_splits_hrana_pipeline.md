# A planned move failed a Hrana pipeline between its transactions

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** The pipeline got `no_owner` with the outcome `unknown`, after its first `COMMIT`.
- **Cause:** The rest of a pipeline that lets other jobs run was queued as a `Job::Action`, which a drain refuses as new work.
- **Fix:** It is a `Job::ContinueStream`, which a drain runs. The drain already waits for the request.
- **Test:** `a_drain_finishes_a_request_that_waits_between_its_transactions`; the case
  `planned_move_splits_hrana_pipeline`.
