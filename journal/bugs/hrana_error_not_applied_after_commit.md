# A libSQL step that had committed was `not_applied`

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** A script whose second statement failed, or `INSERT OR FAIL`, reported `not_applied` with rows committed.
- **Cause:** Only errors of whole requests considered commits.
- **Fix:** A step that fails after the sequence has advanced is `unknown`.
- **Test:** `a_step_that_fails_after_a_commit_is_unknown`; the case `hrana_error_not_applied_after_commit`.
