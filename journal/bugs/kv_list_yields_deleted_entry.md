# `kv.list()` yielded a deleted entry

- **Found by:** a model that tested applications and had not written the code.
- **Symptom:** A loop that changed later keys got their old values, unlike in workerd.
- **Cause:** `list` read all entries before it returned.
- **Fix:** The iterator runs one query for each entry, so 20,000 entries took 0.53 to 0.79 s instead of 0.07 to 0.08 s (a debug build
  against a release build, on a busy machine). `storage.list()` still runs one for all.
- **Still open:** A model that tested this fix and had not written it found that 600,000 entries now exceed the CPU limit (`lazy_kv_list_exceeds_cpu_limit`).
  Not tried: reading ahead, and discarding those entries after a write or a rollback.
- **Test:** `key_value_iteration_sees_changes_of_later_keys`.
