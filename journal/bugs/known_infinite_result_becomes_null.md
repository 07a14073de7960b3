# A non-finite number in a result became null

- **Found by:** an earlier audit; the manual listed it as a weakness.
- **Symptom:** A method that returned `Infinity` from SQLite answered `null`.
- **Cause:** Results left such numbers to `JSON.stringify`, whereas SQL rows encoded them.
- **Fix:** Results and arguments use the `{"$float": ...}` form of SQL rows, which the clients decode.
- **Test:** `non_finite_number_keeps_its_value` in crates/javascript/tests/javascript/values.rs; the case `known_infinite_result_becomes_null`.
