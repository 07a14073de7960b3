# An import that a crash of 0.2.0 interrupted is listed after the upgrade

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The listing has the name, although its inspection says that the entity does not exist. It disappears after a request has opened the entity.
- **Probable cause:** A listing recognizes staged pages by the rolling checksum, which 0.2.0 did not mark.
- **Tried:** In 7f6ba1bf the owner's cleanup opened every database whose page count was 1 modulo 256, as 0.2.0 left it. A model that had not written it found that this cleanup
  started a deploy's timeout and so ended a running call (`page_cleanup_ends_call_after_deploy`). That was worse, so it was undone.
- **Test:** The case `upgrade_lists_interrupted_import`, an expected failure.
