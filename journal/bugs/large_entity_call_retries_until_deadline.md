# An entity call of over 64 MiB was retried until its deadline

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** A call to an entity on another host waited 30 s, and failed with the retryable `no_owner`.
- **Cause:** The transport refuses such a message as not sent, which the router took for an unreachable owner.
- **Fix:** The router refuses it with `too_large`.
- **Test:** `an_entity_call_that_is_too_large_to_forward_is_refused`; the case `large_entity_call_retries_until_deadline`.
