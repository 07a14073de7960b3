# A retry in a large heap repeated a finished job

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** Another entity ran a keyed call's queued function in a heap over 8 MiB. After a deploy's reset, the retry ran it again.
- **Cause:** Only the search of the heap reported that effect, and a large heap is not searched.
- **Fix:** Each busy instance shares a counter with its isolate, which says which of its calls had begun when one of its functions last had an effect
  in another instance's turn. Unless the search excludes such a call, a reset stores its key.
- **Cost:** Without a conclusive search, the instance's other calls that were waiting then also get `call_interrupted` for a retry.
- **Test:** `function_that_another_entity_has_run_counts_in_a_large_heap`.
