# An export was answered after its deadline

- **Found by:** a model that tested the limits and had not written them.
- **Symptom:** The export of a large full-text index ignored a timeout of 100 ms.
- **Cause:** The deadline covered only the snapshot, and nothing stopped the purge of its copy.
- **Fix:** The request's timeout covers the purge, which yields to other work and stops when the request ends. A request that names no timeout
  gets `host.max_timeout_ms` for it, since the default of 30 s would fail large exports that worked before.
- **Test:** `an_export_fails_if_its_preparation_passes_the_deadline`; the case `export_outlasts_deadline`.
