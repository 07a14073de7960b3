# A fork refused a complete copy from a sync tool that deletes nothing

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A tool copied the bucket twice, more than two retention windows apart. `pindb cluster fork` and `cluster backup` then reported a missing segment.
- **Cause:** `reconcile_log` took any gap in a log's segments for a fault of the copy, if an idle partition's replay start preceded it.
- **Fix:** A gap counts only after a segment that garbage collection must keep, as in the change feed. The copy is thus judged like a mirror that was taken right after a collection.
  A missed segment directly after expired ones is now found only by the newer layers and by verification, as it always was in a mirror.
- **Test:** `a_gap_in_a_synced_copy_is_refused_unless_the_earlier_segments_have_expired`. The case of this name passed before it was deleted, and so did the tests of slow copies with 150 seeds.
