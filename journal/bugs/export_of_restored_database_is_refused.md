# The export of a restored, nearly full database cannot be imported

- **Found by:** the model that fixed [restore_of_full_database_is_refused](restore_of_full_database_is_refused.md), as a cost of that fix. Another reproduced it.
- **Symptom:** With `host.max_database_mib=2` and 1,500 later keys, the export has 2,179,072 bytes, and its import gets 413. This is a regression:
  0.3.0 exports 2,084,864 bytes and imports them.
- **Cause:** A restore now keeps the later idempotency keys, also beyond the limit, which still applies to an upload.
- **Fix:** An uploaded export may exceed the limit by an eighth or 64 MiB. Its pages in use must fit once its keys are dropped. The copy in
  which an export merges full-text indexes had the same limit, and gets the same allowance. A database that has later filled the pages of
  expired keys with rows is above the limit by its own data, so its export still needs a higher one.
- **Test:** `an_export_may_exceed_the_database_limit_only_by_its_keys`, in crates/runtime/tests/runtime/administration.rs.
