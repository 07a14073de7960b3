# A segment merge made damage permanent

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** Entities stayed unreadable after a damaged segment was put back.
- **Cause:** A merge copied blocks without checking them.
- **Fix:** A merge checks the CRC-32C of every block and index, and otherwise leaves its inputs. The log's merges then wait for the repair or the next checkpoint.
- **Test:** `a_damaged_segment_is_not_merged_and_can_be_put_back`; the case `segment_merge_makes_damage_permanent`.
