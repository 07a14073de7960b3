# A point-in-time restore held all changes in memory

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** A restore across 760 MB of changes peaked at 2.5 GB and took 91 s.
- **Cause:** All changes since the restore point were merged into one new buffer for each segment.
- **Fix:** Changes are merged by chunk, and move to an unnamed file beyond 8 MiB. A node replays four histories at a time.
- **Test:** `deltas_beyond_the_memory_limit_are_read_from_the_file` in crates/archive/src/restore/history_deltas.rs; the case `restore_exceeds_memory_budget`.
