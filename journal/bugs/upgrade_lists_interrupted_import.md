# An import that a crash of 0.2.0 interrupted is listed after the upgrade

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The listing has the name, although its inspection says that the entity does not exist. It disappears after a request has opened the entity.
- **Probable cause:** A listing recognizes staged pages by the rolling checksum, which 0.2.0 did not mark.
- **Fix:** None was tried. Without the mark, a listing would have to read a page of every entity that 0.2.0 wrote last.
- **Test:** The case `upgrade_lists_interrupted_import`, an expected failure.
