# A resumed copy mixed two backups

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The interrupted copy of one backup was repeated with an earlier one. The result had the later one's pins and the entities of its new site.
  Likewise, a rerun kept failing on a damaged record that had been deleted from the source (`backup_rerun_keeps_deleted_record`).
- **Cause:** A rerun deleted nothing that its source lacked.
- **Fix:** It first deletes such objects. Segments, and layers of the source's partitions, stay, since a damaged source may have lost them.
- **Test:** `the_rerun_of_a_backup_deletes_the_manifests_that_its_source_lacks`.
