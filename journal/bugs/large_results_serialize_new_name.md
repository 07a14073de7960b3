# Large keyed results of a new name are served one at a time (open)

- **Found by:** a model that tested the fixes of [key stores](../key-stores.md) and had not written them.
- **Symptom:** With sites 100 ms apart, 155 and 172 of 300 keyed calls that returned 70 KB from a never-written name got 504 after 15 s.
- **Cause:** `defer_jobs_until_confirmation` stops the entity for a quorum round trip after each such result. It stays, since without it a call can be applied twice.
- **Tried:** No fix. Only a job that commits would have to wait.
- **Test:** the case `large_results_serialize_new_name`.
