# An intact copy by another tool was reported as damaged

- **Found by:** a model that tested earlier fixes and had not written them.
- **Symptom:** `archive verify`, `archive export-all` and `cluster backup` failed on a copy in the documented order, with "the manifest is an earlier version".
- **Cause:** That order copies epoch, progress and version records after their manifests, which looks like a rollback.
- **Fix:** Nodes store their bucket and prefix in the identity. At another location the commands accept an earlier manifest, unless the logs are pruned past it, and a backup reconciles the copy as a fork does. A copy with the same bucket name and prefix on another service is still reported: recognizing it by a modification time [hid real damage](rewritten_origin_hides_rollback.md). Endpoints cannot be compared, since one bucket can have several.
- **Test:** `commands_report_each_kind_of_damaged_object`.
