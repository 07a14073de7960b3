# A damaged copy hid the intact one

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** One flipped bit in the first bucket gave `damaged_data`.
- **Cause:** The store returned the first response, and checksums are checked above it.
- **Fix:** [Q9](../lagging-buckets.md): a reader reports the path, and the store compares the copies, serves an intact one and overwrites the other.
- **Cost:** On three buckets, a downloaded block's CRC is computed twice. A damaged object is downloaded whole from each bucket that has it.
- **Test:** `a_damaged_copy_is_read_from_another_bucket_and_replaced` in crates/archive.
