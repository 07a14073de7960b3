# A copy with the original's name was reported as damaged

- **Found by:** a model that tested earlier fixes and had not written them.
- **Symptom:** `archive verify` reported earlier manifests in another tool's copy with the same bucket name and prefix.
- **Cause:** By its objects, such a copy equals an original with a rolled-back manifest. An [attempt to recognize it](rewritten_origin_hides_rollback.md) hid real rollbacks.
- **Fix:** The operator states it with `--source-is-copy`. Comparing endpoints would hide rollbacks too, since one bucket can have several URLs.
- **Test:** `an_earlier_log_manifest_is_accepted_only_in_a_declared_copy`.
