# A drain during a node's start was acknowledged and ignored

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** `pindb node drain` succeeded, but the starting node became active. An undrain was lost in the same way.
- **Cause:** The node applied the registration that it had read earlier over the value of `SetDrained`.
- **Fix:** The registration applies only if no `SetDrained` has arrived.
- **Test:** `a_request_during_the_start_overrides_the_registration`.
