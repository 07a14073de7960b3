# A keyed call failed an earlier write of its batch during a drain

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** During a drain, a batch's write without a key got 503 `not_applied` if a later call to the entity had a key.
- **Cause:** The router abandoned the keyed attempt at the change of the route. Its unknown outcome then forbade the repetition of the earlier call.
- **Fix:** Behind a pending call without a key, an attempt awaits the former owner's reply as that call does.
- **Test:** `a_keyed_attempt_is_awaited_only_while_an_earlier_call_without_a_key_is_pending`
- **Cost:** After a failover, such a keyed call is repeated as late as one without a key fails.
