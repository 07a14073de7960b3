# A standby discarded its prepared pages

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** A standby skipped chunks of a layer, failed its checksum and started again.
- **Cause:** An unstable sort reordered the spans of one block.
- **Fix:** The sort key includes the first chunk.
- **Test:** `the_spans_of_a_block_are_ordered_by_chunk`; the case `standby_discards_prepared_pages`.
