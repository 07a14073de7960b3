# A successor kept the pages of an interrupted import

- **Found by:** a model that tested erasure and had not written it.
- **Symptom:** After the owner died during an import into an existing entity, the partial copy stayed in the bucket until the entity's next commit.
- **Cause:** An entity's metadata did not show staged pages, and a successor opens only the entities that are called.
- **Fix:** A nonce in the marker page sets the low 12 bits of each staging commit's rolling checksum. The periodic scan opens each database
  above 1 MiB whose checksum has them, and erases its staged pages. Earlier versions ignore the nonce, whereas a new field would change the
  log and layer formats. The search hashes 4,096 pages on average for each MiB that is staged, and one in 4,096 other large databases is opened
  needlessly, once for each owner and archived state. Pages that an earlier version staged still wait for the entity's next call.
- **Test:** `a_successor_erases_the_pages_of_an_interrupted_import`; the case `failover_keeps_pages_of_failed_import`.
