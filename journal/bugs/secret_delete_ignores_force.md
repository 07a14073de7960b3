# The deletion of a secret ignored `force=true`

- **Found by:** a model that tested the operator's tools and had not written the code.
- **Symptom:** The request got 422, although the changelog names `force=true` as the override.
- **Cause:** The route read no query.
- **Fix:** It reads `force`, as the route that sets a secret does.
- **Test:** `force_deletes_a_secret_that_the_application_needs`; the case `secret_delete_ignores_force`.
