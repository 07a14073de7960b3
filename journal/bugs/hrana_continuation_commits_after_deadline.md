# A libSQL request committed seconds after its 504

- **Found by:** a model that suspected it; another model reproduced it in a test of the runtime.
- **Symptom:** `COMMIT; BEGIN; UPDATE; COMMIT` waited for another stream after its first commit, and timed out. Its second transaction committed once that stream had ended. The outcome `unknown` was correct.
- **Cause:** A request that has committed is not abandoned at its deadline, and its continuation did not compare the time.
- **Fix:** A continuation that resumes after the deadline runs nothing.
- **Test:** `a_request_that_times_out_between_its_transactions_commits_nothing_more`.
