# Cyclic garbage exceeded the heap limit

- **Found by:** it was a known weakness in docs/limits.md.
- **Symptom:** An instance with live data of three quarters of `javascript.max_heap_mib` failed with `limit_exceeded`.
- **Cause:** QuickJS collected cycles only once its heap had grown by half.
- **Fix:** 47-collection-threshold.patch also collects once half of the remaining space is used, but at most once per 1/64 of growth. A single allocation that exceeds the other half can still fail, because a collection inside an allocation is not safe. Cost: more collections above half of the limit.
- **Test:** `cyclic_garbage_does_not_exceed_the_heap_limit` in crates/javascript/tests/javascript/limits.rs.
