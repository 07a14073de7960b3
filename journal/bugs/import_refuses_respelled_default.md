# An import refused an equal default in another spelling

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** A file with `DEFAULT open` for `DEFAULT 'open'`, or with doubled parentheses around a function call, was refused. 0.5.0 imported it.
- **Cause:** [The comparison of defaults](import_accepts_columns_of_another_type.md) read only a double-quoted identifier as a string, and removed only parentheses that contained no others.
- **Fix:** Every identifier is a string, and parentheses around the whole default are removed.
- **Test:** `a_default_may_be_an_identifier_or_have_further_parentheses`.
