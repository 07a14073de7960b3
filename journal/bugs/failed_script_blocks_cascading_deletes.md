# A failed script blocks other processes' cascading deletes

- **Found by:** a model that tested [the lost pragma fix](lost_pragma_still_deletes_child_rows.md) and had not written it.
- **Symptom:** After `PRAGMA foreign_keys = OFF; ALTER TABLE ...; PRAGMA foreign_keys = ON` fails, a new process's cascades are refused.
- **Cause:** The error skips the last pragma, so the flag of that token and library is set.
- **Fix:** A request whose last assignment is an `ON` in a failed or skipped step does not set the flag. A flag that was set stays set, and a
  cascading `DROP TABLE` is refused for 10 minutes. The check does not span requests.
- **Cost:** The script's own connection lost its protection, which [a later fix](failed_script_ends_foreign_keys_pragma.md) partly restored.
- **Test:** `a_failed_script_that_ends_with_foreign_keys_on_refuses_only_a_later_drop` in crates/runtime/tests/runtime/sql_differential.rs.
