# A migration that 0.2.0 applied matched any migration

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** After an edit under 0.2.0, an entity lacked a unique index and accepted duplicates.
- **Cause:** Version 0.2.0 stored no hashes, and an unknown hash matched every one.
- **Fix:** Refusing unknown hashes would disable every upgraded entity, and comparing every schema would refuse applications that
  change theirs at run time. So the schema is compared only for a class whose rebuilt history shows an edit, until a forced
  deployment accepts it. A deployment that is forced during the upgrade leaves a marker object, since 0.2.0 can drop the history.
  Still undetected: an edit that changes only rows, and one in a history that 0.3.0 has stored, where it looks like a forced one.
- **Test:** `a_database_without_hashes_needs_the_schema_of_an_unconfirmed_edit`,
  `an_unchecked_edit_is_unconfirmed_until_a_forced_deployment`; the case `known_unhashed_migration_matches_any`.
