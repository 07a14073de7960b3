# Garbage collection deleted an intact segment after bad reads

- **Found by:** a model that read earlier fixes and had not written them.
- **Symptom:** A segment that a partition's oldest restore point needed was deleted.
- **Cause:** A pruned segment with an unreadable directory expired with a later one, which may belong to a partition with later restore points.
- **Fix:** The collector reads every partition's manifest, and keeps the segment while its batches lie between any partition's oldest restore
  point and its checkpoint. That needs neither the segment nor a clock. Such a segment and the later ones of its log can stay for longer than
  their records require, which is reported as damage.
- **Rejected:** Eight more reads a second apart failed if the wrong bytes lasted longer; they remain, to save the manifest reads. The segment's
  age proves nothing, since a restore within the window replays from a restore point before it. Keeping every segment after a partition's
  oldest restore point would never end, since an idle partition's checkpoint does not advance.
- **Test:** `a_retained_segment_survives_reads_that_look_like_damage` and `a_retained_segment_survives_wrong_bytes_for_several_retention_windows`.
