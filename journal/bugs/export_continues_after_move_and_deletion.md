# An export continued after a move and a deletion

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The download completed after the acknowledged deletion.
- **Cause:** Only the present owner fails snapshots.
- **Fix:** Once its partition has closed, an export asks the owner for the entity's sequence, every second and before the last chunk. It fails if that has changed. Nothing records whether a commit replaced the database, so an ordinary write fails it too; an unchanged entity's export completes.
- **Test:** `an_export_survives_a_move_unless_the_entity_changes_afterwards`; the case `export_continues_after_move_and_deletion`.
