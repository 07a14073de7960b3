# A batch named the wrong node in `Pindb-Served-By`

- **Found by:** a model that tested stale reads and had not written them.
- **Symptom:** The header named a node without a replica, which had forwarded the read.
- **Cause:** A batch always set its own node's id, before any call had run.
- **Fix:** A batch has no such header, since its calls can run on different nodes.
- **Test:** `a_batch_of_stale_reads_names_no_serving_node`.
