# The standby of a split partition prepared a busy entity again

- **Found by:** a model that tested splits with slow downloads and had not written them, as a lead.
- **Symptom:** A standby logged "dropping an entity's prepared pages" with "the replay ends at".
- **Cause:** The parent's catch-up was still running when [a child inherited the pages](standby_downloads_busy_entity_again_after_split.md). By a reading of the code, the warning is the parent's, after the child has advanced the pages, and nothing is dropped. A catch-up at an earlier step missed the entity, and downloaded all of it into a second file.
- **Fix:** A parent prepares no new entity once a child exists, and warns only if it drops something.
- **Test:** `the_standby_of_a_split_partition_does_not_prepare_inherited_entities_again`. The warning has no test.
