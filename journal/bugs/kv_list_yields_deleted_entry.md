# `kv.list()` yielded a deleted entry

- **Found by:** a model that tested applications and had not written the code.
- **Symptom:** A loop that changed later keys got their old values, unlike in workerd.
- **Cause:** `list` read all entries before it returned.
- **Fix:** The iterator ran one query for each entry, so 20,000 entries took 0.53 to 0.79 s instead of 0.07 to 0.08 s (a debug build
  against a release build, on a busy machine). It now [reads ahead](lazy_kv_list_exceeds_cpu_limit.md). `storage.list()` still runs one query for all.
- **Test:** `key_value_iteration_sees_changes_of_later_keys`.
