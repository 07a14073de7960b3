# A stale read gets "disk I/O error" during a durable call

- **Found by:** a model that tested stale reads and had not written it.
- **Symptom:** While a durable call was unfinished, each stale call on a replica of a large database got 422 `sql_error`.
- **Cause:** The replica lacked the pages of the durable calls. That read's error lost its type, so it counted as final, and the owner was never asked.
- **Fix:** [One conversion](../read-errors.md) asks the session for the cause.
- **Test:** `an_inspection_in_an_outage_gets_no_sql_error`, for the conversion.
