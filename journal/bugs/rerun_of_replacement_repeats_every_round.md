# A rerun of `replace-bucket` repeated every round

- **Found by:** a model that tested three buckets and had not written it, by reading.
- **Symptom:** Each run rewrote every manifest, so runs that a failing bucket interrupted made no progress on them.
- **Cause:** Each run reserved a new generation, in which no earlier round counts.
- **Fix:** A run keeps the generation if all three markers have it and no higher one is reserved. It then does what the interrupted run would have done after a pause. It still reads every manifest.
- **Test:** `an_interrupted_replacement_keeps_its_copies_and_covers_every_page`, and `interrupted_and_competing_replacements_lose_no_put` for safety.
