# `Date` refused timestamps that V8 accepts

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** A zone directly after the time, or more than nine fraction digits, gave an invalid date.
- **Cause:** The engine's fallback parser is stricter than V8's.
- **Fix:** Patch 45 accepts these forms.
- **Test:** `date_parses_sql_timestamps` in crates/javascript/tests/javascript/language.rs; the case `sql_timestamp_text_is_invalid_date`.
