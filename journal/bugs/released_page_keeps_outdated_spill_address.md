# A released page kept an outdated spill address

- **Found by:** a model that tested the release of archived pages and had not written it.
- **Symptom:** On a healthy disk, `pindb_cache_spill_read_failures_total` rose. The checksum rejected the old contents, and the page was fetched again.
- **Cause:** A changed page keeps the address of its earlier version. After its release, eviction could drop its frame without a write, and kept that address.
- **Fix:** Eviction frees the address of a dirty page whose frame it drops. No other code drops a frame and keeps the slot.
- **Test:** `a_released_page_that_is_evicted_without_a_write_loses_its_outdated_address` in crates/storage/src/cache/disk_fault_tests.rs; the case `released_page_keeps_outdated_spill_address`.
