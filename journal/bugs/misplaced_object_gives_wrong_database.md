# A misplaced object gave a wrong database

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** After another program had overwritten a segment or a partition's manifest with another one, a node answered without the last rows, and `pindb archive verify` exited with 0.
- **Cause:** Checksums covered an object's content, but nothing compared it with its path.
- **Fix:** From protocol version 5 a segment's directory (format 2) states its log and batches, and a manifest its path. For earlier objects, the sections' batches and the body's partition or log are compared. Seeding the checksums with the path was rejected, since merges copy frames unchanged.
- **Cost:** About 15 bytes for each segment, and 60 for each manifest. An earlier segment that another log's segment of the same batches and layout has overwritten stays undetected.
- **Test:** `an_object_that_another_of_its_kind_has_overwritten_is_reported`, `a_misplaced_manifest_is_damage_and_can_be_repaired`.
