# A fork ignored the bucket that it named

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** With another backup's file of other buckets, it forked and consumed that backup, and exited with 0.
- **Cause:** The set's id was that of most markers.
- **Fix:** Every marker must have one id and its own index, and a bucket without one must hold no foreign object. An empty first location still counts
  as an emptied bucket, from which it cannot be told.
- **Test:** `the_buckets_of_a_command_must_belong_to_one_set` in crates/archive.
