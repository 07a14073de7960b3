# A cached function prevents a retry

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A keyed call lazily created a module-level helper, as zod does. After a deploy's reset or a refusal of the log, its retry got `call_interrupted`.
- **Cause:** A reset cannot tell a cached function from a queued one, so it stores the key.
- **Fix:** A reset discards the isolate instead of storing the key, if no other instance in it is busy or has written since the call began. No
  function of the call has then had an effect, and none can run. Costs: the isolate's idle instances lose their fields, and new isolates take up to a tenth of a core.
- **Still open:** A shared isolate stores the key. Discarding it would fail other entities' calls. [Revoking](reset_forgets_key_of_queued_call.md) the
  function instead of storing the key was rejected: a batcher writes the value of a queued `{ value, callback }` before it calls the callback, so
  a failed call would have become a duplicate write.
- **Test:** `reset_in_an_unshared_isolate_discards_the_function_and_admits_the_retry`; the expected failure `cached_function_in_a_shared_isolate_admits_the_retry`.
