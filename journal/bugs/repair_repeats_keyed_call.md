# A repair let a keyed call run again

- **Found by:** a model that tested the runbook and had not written it.
- **Symptom:** After `delete --force` and an import, the retry of an earlier call with an opaque key ran a second time.
- **Cause:** `copy_keys` dropped the row that records a loss of keys, and wrote none for keys that it could not read itself.
- **Fix:** An import and a restore keep that row, and write it. Taking the keys from the imported file would miss those of the lost commits, whose requests may have gone out.
- **Test:** `an_import_after_a_forced_deletion_admits_no_retry`, `an_import_keeps_the_refusal_that_follows_damaged_keys`
- **Cost:** A repaired entity refuses new opaque keys until a key's lifetime has passed since its last damaged commit. The clients' generated keys work.
