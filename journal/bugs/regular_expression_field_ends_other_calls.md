# A field's regular expression ended the other calls

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A refused transaction that called `replace` with a field's global expression ended the instance's other calls halfway.
- **Cause:** `replace` stores `lastIndex`, which counted as [a changed field](../change-stamps.md).
- **Fix:** The search ignores the changes of a regular expression.
- **Test:** `regular_expression_of_a_field_does_not_end_a_busy_instance`
