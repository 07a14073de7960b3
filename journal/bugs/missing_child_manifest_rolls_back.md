# A missing child manifest rolled entities back

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** After the manifest of a split's child was deleted, reads returned the state at the split, and `archive verify` passed.
- **Cause:** An absent manifest counted as not created yet, and was replaced by the copy in the tombstone.
- **Fix:** Each claim, split and checkpoint raises `epochs/<partition>`. A manifest that is absent or behind it is damage. A claim costs one more GET, in parallel, and one more serial PUT; a checkpoint one more of each. A field in the manifest was rejected, since it is lost with the manifest.
- **Test:** `a_manifest_from_before_a_checkpoint_failover_or_split_is_reported`; the case `missing_child_manifest_rolls_back`.
