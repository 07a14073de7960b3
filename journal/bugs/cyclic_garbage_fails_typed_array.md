# Cyclic garbage failed a large typed array

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** With a heap limit of 256 MiB, a `Uint8Array` of 120 MiB got `limit_exceeded` while an unreachable cycle held 150 MiB.
- **Cause:** The constructor allocates an object after the buffer, which started QuickJS's own collection. The collection at the next poll
  then freed nothing, so the whole peak counted as live.
- **Fix:** QuickJS's own collections are suspended from the allocation that passes the limit until that poll.
- **Test:** `cyclic_garbage_does_not_fail_a_large_typed_array` in crates/javascript/tests/javascript/limits.rs.
