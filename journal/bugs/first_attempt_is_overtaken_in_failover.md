# A call without a key is overtaken during its first attempt

- **Found by:** a model that tested the core and had not written it.
- **Symptom:** With sites 120 ms apart and a killed owner, 4 to 16 of 1,000 calls without a key ran after later ones, in 4 of 4 runs. Keyed calls kept their order.
- **Cause:** Such a call cannot abandon its attempt at the route change, so new calls use the new route until the relay has answered it.
- **Fix:** None was tried. New calls would have to wait for every attempt at the former owner, which would delay each failover.
- **Test:** The case `first_attempt_is_overtaken_in_failover`, an expected failure.
