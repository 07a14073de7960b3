# A long poll retained a snapshot of the fields

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** With one long poll for each of 400 entities, the heaps were full after about 220, and calls got 429.
- **Cause:** The snapshot that covered several turns lived until its call ended.
- **Fix:** No snapshot outlives its turn.
- **Test:** `waiting_call_retains_no_snapshot`.
