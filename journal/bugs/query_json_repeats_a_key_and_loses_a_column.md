# `pindb query --format json` repeated a key

- **Found by:** a model that tested queries and had not written it.
- **Symptom:** Of two columns with one name, JSON readers kept only the last.
- **Cause:** Column names were used as keys unchanged.
- **Fix:** A repeated name gets a suffix, as in a subquery of SQLite: `seat:1`.
- **Test:** `repeated_columns_get_distinct_json_keys`.
