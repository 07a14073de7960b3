# A keyed call that a full cache refused could not be retried

- **Found by:** a model that tested the cache's fixes and had not written them.
- **Symptom:** Under load with `host.cache_mib=32` and `host.spill_mib=64`, a keyed call of one turn got 503, and its retry `call_interrupted`, although the rows were
  unchanged. With 64 entities on three cores, that followed 6 of 301 refusals of a method with a recursive closure, and none of 286 of one without.
- **Cause:** The closure is cyclic garbage, so the reset had to search the isolate for it. But the turn had released the isolate before its commit, and another entity
  had taken it. After 10 ms the reset gave up, assumed that the function remained, and stored the key.
- **Fix:** A turn keeps its isolate until the reset if it has failed, if one of its calls has, or if the cache was nearly full when it began.
- **Not done:** A longer wait would block a worker, perhaps one that the isolate's user needs. Revoking the function instead would not stop that user's running turn.
- **Limit:** A reset for another cause still assumes the worst in a contended isolate, as does one whose commit alone fills the last eighth of the spill files.
- **Cost:** In those turns, the isolate's other busy instances wait for the commit to be encoded.
- **Test:** `call_that_a_full_cache_refuses_is_not_applied_in_a_contended_isolate`.
