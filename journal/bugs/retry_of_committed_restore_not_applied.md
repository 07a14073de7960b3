# The retry of a committed restore got `not_applied`

- **Found by:** a model that tested recorded requests against the promises and had not written the code.
- **Symptom:** Without an owner, the keyed retry of a restore, fork or import got 503 with `not_applied`.
- **Cause:** Only calls and SQL batches extended the outcome to earlier requests with the key.
- **Fix:** These three routes do so too, for errors of both the forwarding node and the owner.
- **Test:** `a_keyed_replacement_without_an_owner_is_unknown`; the case `retry_of_committed_restore_not_applied`.
