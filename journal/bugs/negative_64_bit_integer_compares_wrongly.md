# A negative 64-bit integer compared wrongly with a number

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** `-(2n ** 60n) < -1` was false if the right side was held as a double.
- **Cause:** `js_bigint_float64_cmp` ignored the sign when the exponents differed.
- **Fix:** Patch 40 applies the sign.
- **Test:** `bigint_compares_with_double_by_value` in crates/javascript/tests/javascript/language.rs; the case `negative_64_bit_integer_compares_wrongly`.
