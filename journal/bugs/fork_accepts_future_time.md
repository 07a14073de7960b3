# A fork accepted a future time

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** `entity fork --time` and `archive export --time` copied the present state for a time hours ahead.
- **Cause:** Only the restore checked its time.
- **Fix:** The fork shares that check, and the export compares with its machine's clock.
- **Test:** `a_restore_to_a_future_time_discards_no_write` in tests/end_to_end/data_tools.rs.
