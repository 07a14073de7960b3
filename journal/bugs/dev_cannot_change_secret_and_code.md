# `pindb dev` could not change a secret and the code together

- **Found by:** a model that read earlier fixes and had not written them.
- **Symptom:** If each version of the code loaded only with its own value of a secret, every reload failed.
- **Cause:** The secret was checked against the old code, and the new code against the old secret.
- **Fix:** `PUT /v1/secrets/{name}?force=true` skips the check. `pindb dev` uses it when both orders are refused.
- **Test:** `saved_files_are_deployed_unless_they_are_broken`.
