# A relay that could not grow never reused its current file

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** Writes got 429 indefinitely with nothing unarchived.
- **Cause:** A file was closed only when a queued batch did not fit, but the credit kept such a batch from being queued.
- **Fix:** The current file is closed and recycled once all its batches are trimmed and they exceed an eighth of the credit.
- **Test:** `a_single_file_is_reused` in crates/relay. The case is `relay_with_one_file_never_reuses_it`.
