# A Worker's retry of an applied call gets `not_applied`

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A keyed retry on a cut-off host failed with `no_quorum` and `not_applied`, although the booking was stored.
- **Cause:** Only the HTTP routes extended an outcome to the key's earlier requests.
- **Fix:** The router does it for every keyed request, unless that asks for its own outcome.
- **Test:** `the_outcome_of_a_workers_call_covers_the_earlier_requests_with_its_key`.
