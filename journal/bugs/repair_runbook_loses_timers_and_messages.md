# The repair runbook lost an entity's timers and messages

- **Found by:** a model that tested the repair runbooks and had not written them.
- **Symptom:** After the export, the forced deletion and the import, a hold never expired.
- **Cause:** The deletion discarded the outbox, and an import always dropped the file's.
- **Fix:** With `--resume-durable-calls`, an entity that does not exist takes the file's outbox, and the export says so. Messages keep their positions, so a delivered one does not run again. Positions that the entity has not reached are replaced. The inbox is not taken, since another cluster's positions would hide new messages.
- **Cost:** Such an import needs the scope `admin`, because the file's messages can call any entity.
- **Test:** `an_import_that_resumes_pending_work_gives_a_deleted_entity_its_messages_once`, `messages_from_another_cluster_hide_no_later_message`.
