# A regular expression after a block was a syntax error inside brackets

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** `{} /[)]/` or `for await (…) /[)]/` failed in a default parameter, a destructuring default or a `for` header.
- **Cause:** The look-ahead over brackets took every `/` after `}` for a division.
- **Fix:** 43-division-lookahead.patch tells blocks and declarations from object literals and function expressions.
- **Test:** `regular_expression_may_follow_a_block_in_brackets` in crates/javascript/tests/javascript/language.rs.
