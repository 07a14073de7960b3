# A retry runs again 10 minutes after a forced deletion

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** After the forced deletion of a damaged entity, a retry with an opaque key paid again.
- **Cause:** Unknown keys were refused only for the minimum lifetime.
- **Fix:** Opaque keys are refused for the full lifetime, or until the entity has made `host.idempotency_max_commits`, as the lost ones would have been kept. Timed keys need only the watermark, so later ones work at once.
- **Cost:** Such a name refuses new opaque keys for 24 hours instead of 10 minutes.
- **Test:** `damaged_history_does_not_admit_a_retry_after_a_deletion`, `an_unreadable_key_store_admits_no_retry`.
