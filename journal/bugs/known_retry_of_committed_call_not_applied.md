# The retry of a committed call got `not_applied`

- **Found by:** a model that tested the known bugs and had not written it.
- **Symptom:** Over plain HTTP, a keyed retry during a failover got `no_owner` with `not_applied`.
- **Cause:** The outcome described one request, although its key had not been looked up.
- **Fix:** A 503 or 504 of a keyed call or SQL batch is `unknown`. Clients send `Pindb-Outcome: request` with generated keys, and
  keep exact outcomes. 429 and other refusals still describe one request, since `overloaded` promises `not_applied`.
- **Test:** `a_retry_that_times_out_before_the_lookup_of_its_key_is_unknown`; the case
  `known_retry_of_committed_call_not_applied`.
