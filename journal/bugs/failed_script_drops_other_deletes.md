# A write after a failed script blocked other processes' cascading deletes

- **Found by:** a model that tested libSQL's foreign key pragma and had not written it.
- **Symptom:** One process runs a script that fails between its `OFF` and its `ON`, and then writes. Every process with the same token and
  library then has its cascading `DELETE` refused until one sends `ON`. Python's `executescript` hides both errors, and returns normally.
- **Cause:** A regression from [the fix that keeps that script's stream open](failed_script_ends_foreign_keys_pragma.md). The write closed the
  stream with foreign keys off, which set the shared flag. So did a failed script that began inside a transaction.
- **Fix:** The stream's checkpoint records that its `OFF` is from a failed script, until its next `PRAGMA foreign_keys`. Closing such a stream
  does not write the flag. Any other stream that closes with foreign keys off still sets it.
- **Cost:** The script's own connection cascades again once that stream has closed. The baton has the optional field `has_private_pragma`,
  which older nodes ignore.
- **Test:** "a write after a failed script does not block another connection's cascades" and the next two tests in
  tests/applications/libsql.test.ts.
