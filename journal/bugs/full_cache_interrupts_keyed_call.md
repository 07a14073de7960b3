# A keyed call that a full cache refused could not be retried (open)

- **Found by:** a model that tested the cache's fixes and had not written them.
- **Symptom:** Under load with `host.cache_mib=32` and `host.spill_mib=64`, a keyed call of one turn got 503, and its retry `call_interrupted`, although the rows were
  unchanged. That happened 17 times in four runs, without a control.
- **Cause:** Not determined. The method's recursive closure may count as a function that outlives its instance.
- **Test:** None yet.
