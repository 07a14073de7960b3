# `secret put` stored a byte order mark

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** A secret from a file with a byte order mark began with U+FEFF. UTF-16 text was stored with its NUL bytes.
- **Cause:** Only the final line break was removed.
- **Fix:** The mark is removed, and text with a NUL character is refused.
- **Test:** `a_value_has_no_byte_order_mark_and_is_not_utf_16`; the case `secret_keeps_byte_order_mark`.
