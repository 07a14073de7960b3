# `kv.list()` yielded a deleted entry

- **Found by:** a model that tested applications and had not written the code.
- **Symptom:** A loop that changed later keys got their old values, unlike in workerd.
- **Cause:** `list` read all entries before it returned.
- **Fix:** The iterator runs one query for each entry, which is slower. `storage.list()` still runs one for all.
- **Test:** `key_value_iteration_sees_changes_of_later_keys`.
