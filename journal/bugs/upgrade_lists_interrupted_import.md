# An import that a crash of 0.2.0 interrupted is listed after the upgrade

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The listing has the name, although its inspection says that the entity does not exist. It disappears after a request has opened the entity.
- **Cause:** A listing recognizes staged pages by the rolling checksum, which 0.2.0 did not mark.
- **Tried:** In 7f6ba1bf the owner's cleanup opened every database whose page count was 1 modulo 256, as 0.2.0 left it. A model that had not written it found that this cleanup
  started a deploy's timeout and so ended a running call (`page_cleanup_ends_call_after_deploy`). That was worse, so it was undone.
- **Fix:** For each listed commit of format 1 with 256 k + 1 pages, the host reads the last page from the archive. A marker whose checksum covers all other pages proves that there is no database. No entity is opened.
  That costs one small read per listing for 1 in 256 of the databases above 1 MiB, until their next write. The staged pages stay until a request opens the name.
- **Wrong guesses:** Two versions of that read passed the archive's test and failed on a cluster. A commit in a segment can have fragments, and is indexed under chunk 0. The test's eager checkpoints had left nothing in segments.
- **Test:** `every_page_of_a_listing_omits_the_interrupted_imports_of_version_0_2`, `a_peek_reads_the_latest_page_from_segments_checkpoints_and_dormant_layers`.
