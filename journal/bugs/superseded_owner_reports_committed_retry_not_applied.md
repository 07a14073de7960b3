# A superseded owner reported a committed retry as `not_applied`

- **Found by:** a model that tested the core and had not written it.
- **Symptom:** An isolated former owner answered the retry of an acknowledged call with `no_quorum` and `not_applied`.
- **Cause:** That code was not among those that are `unknown` with a key, although the lookup can be in a stale database.
- **Fix:** It is now.
- **Test:** `a_keyed_call_that_an_owner_without_a_quorum_refuses_is_unknown`; the case
  `superseded_owner_reports_committed_retry_not_applied`.
