# A SQL dump that selects WAL mode was refused

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** `pindb entity import` failed with the advice to use `pindb entity import`.
- **Cause:** `PRAGMA journal_mode=WAL` in the dump changed the header of the converted file.
- **Fix:** The conversion ends with `PRAGMA journal_mode = DELETE`.
- **Test:** `a_dump_that_selects_wal_mode_gives_a_file_in_rollback_mode`, in src/sql/dump.rs.
