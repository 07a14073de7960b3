# An import's buffers were outside the memory budget

- **Found by:** a known weakness in docs/limits.md.
- **Symptom:** Each upload could buffer 1 MiB that no share counted.
- **Cause:** The upload bypasses the reader of request bodies, which charges them.
- **Fix:** The owner, and a node that forwards the upload, reserve 1 MiB for its duration, or answer 429.
- **Test:** `excess_exports_and_imports_are_refused_and_other_entities_are_served` in crates/runtime/tests/runtime/memory_limits.rs.
