# Garbage collection deleted an intact segment after one bad read

- **Found by:** a model that read earlier fixes and had not written them.
- **Symptom:** A segment that a partition's oldest restore point needed was deleted.
- **Cause:** A pruned segment with an unreadable directory expires with a later one, which may belong to a partition with later restore points. One read decided that it was unreadable.
- **Fix:** Before the deletion, eight more reads a second apart, past every cache, must find damage too. Three reads with growing delays were too few for a store that fails half of the time.
- **Test:** `a_retained_segment_survives_reads_that_look_like_damage`.
