# One wrong clock changed a token's lifetime and a module's `Date`

- **Found by:** a model that compared the manual's promises and had not written them.
- **Symptom:** `--expires-in` counted from the clock of the command's machine, and top-level code read its host's clock.
- **Cause:** Neither had access to cluster time.
- **Fix:** `GET /v1/token` reports cluster time, and a node gives the JavaScript engine its clock for code outside turns.
- **Test:** `the_lifetime_of_a_token_counts_from_cluster_time` and `date_reads_the_module_clock_outside_turns`.
