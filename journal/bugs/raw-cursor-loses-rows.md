# A raw cursor loses rows after a partial iteration

- **Found by:** a model that tested SQL in entities and had not written it.
- **Symptom:** After `take()`, `break` or a destructuring, `cursor.raw()` yielded nothing more.
- **Cause:** It was a generator, which `return()` ends.
- **Fix:** It is an iterator without `return`.
- **Test:** `a_raw_cursor_keeps_its_rows_after_a_partial_iteration`
