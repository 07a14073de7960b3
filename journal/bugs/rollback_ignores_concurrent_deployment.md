# A rollback beside a deploy went two bundles back

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** After a, b and c, a deploy of d and one rollback left b running.
- **Cause:** The target was selected outside the retry loop.
- **Fix:** Each attempt selects its target from the manifest version that it replaces.
- **Test:** `a_rollback_follows_a_concurrent_deployment`; the case `rollback_ignores_concurrent_deployment`.
