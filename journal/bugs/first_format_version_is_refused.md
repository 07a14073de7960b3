# Entities of version 0.1.0 answered `schema_too_new`

- **Found by:** a model that compared the manual's promises with the code.
- **Symptom:** The bucket opened, but every call, restore and import of such an entity failed.
- **Cause:** Format version 2 changed the table of idempotency keys, and had no migration.
- **Fix:** The table is converted in a commit of its own, before the class's migrations or a replacement, and in a restored state. A cluster of
  0.1.0 was killed and restarted with the fix, and then answered retries, restores, forks and `pindb migrate`. A deletion and an export do not
  convert it: the first treats the keys as lost, and the second leaves the results that are in interior pages.
- **Test:** crates/runtime/tests/runtime/first_format.rs.
