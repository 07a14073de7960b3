# The export of a restored, nearly full database cannot be imported

- **Found by:** the model that fixed [restore_of_full_database_is_refused](restore_of_full_database_is_refused.md), as a cost of that fix. Another reproduced it.
- **Symptom:** With `host.max_database_mib=2` and 1,500 later keys, the export has 2,179,072 bytes, and its import gets 413. This is a regression:
  0.3.0 exports 2,084,864 bytes and imports them.
- **Cause:** A restore now keeps the later idempotency keys, also beyond the limit, which still applies to an upload.
- **Fix:** None, and none was tried, for lack of time. The import needs a higher limit.
- **Left to try:** Give an upload a bounded allowance above the limit, and then check its size without the pages of the idempotency keys.
- **Test:** The case `export_of_restored_database_is_refused`, an expected failure.
