# A rollback kept state that had no hash

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** Later calls saw a failed call's change of an object's key order, of a SQL cursor or of a streaming `TextDecoder`.
- **Cause:** The sum of terms ignored the order, and native state had no term, so an incomplete restoration passed its verification.
- **Fix:** A property's term includes the previous key, and the order is restored. The hash covers a cursor's position and a decoder's chunk count, whose changes cause a reset.
- **Test:** `later_call_reads_no_change_and_only_an_irreversible_one_fails_waiting_calls`.
