# A node never read a copy that it had repaired

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** With one other bucket down, the change feed got 504 although all copies were intact.
- **Cause:** Only the next report of damage removed the result of a comparison.
- **Fix:** The comparison removes its own result: at once after a repair, and otherwise after 60 s.
- **Test:** `a_repaired_copy_is_read_during_the_outage_of_another_bucket`.
