# Garbage collection left history on one bucket

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** An owner died while a merged segment had reached one bucket. After that bucket's loss, ten segments of history were gone.
- **Cause:** Any listed segment below the pruned index superseded those that it contained, also one with a single copy.
- **Fix:** Only a segment with two listed copies supersedes another. No segment is deleted for having one copy.
- **Cost:** Both versions stay until they expire.
- **Test:** `a_segment_with_one_copy_supersedes_no_other` in crates/archive.
