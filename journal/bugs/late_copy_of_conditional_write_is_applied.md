# A late copy of a call that had only read a new name wrote

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** By reading the code: a keyed "SELECT, then DELETE if found" on a new name stored no key, so its late copy deleted a
  row that was added after the response.
- **Cause:** Only a commit stored a key, and a read of a new name must not commit.
- **Fix:** The owner keeps every keyed result of a name without a database in memory, counted like a small database, and the first
  commit stores them. For a change of owner or a full cache, see [move_forgets_key_of_read](move_forgets_key_of_read.md).
  Storing it at once was rejected, because every `call` of the clients would then create its entity.
- **Test:** `the_first_commit_stores_the_keys_of_earlier_reads`.
