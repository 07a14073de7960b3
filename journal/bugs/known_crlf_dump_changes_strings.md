# A CRLF dump changed strings

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** CRLF in a string became LF.
- **Cause:** The first line decided the conversion.
- **Fix:** Only a dump without any bare LF is converted; such a dump stays ambiguous. Cost: a temporary copy of the text.
- **Test:** `strings_keep_crlf_in_a_dump_with_a_bare_line_feed`; the case `known_crlf_dump_changes_strings`.
