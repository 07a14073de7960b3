# A rolled-back write left a row in free pages

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** After a caught constraint violation or a failed `transactionSync`, a row's text stayed in the bucket despite `DELETE` and
  `deleteAll()`.
- **Cause:** SQLite does not journal a page that it takes from the freelist, so a partial rollback frees the page with its new content.
- **Fix:** A patch journals such a page while a savepoint or a statement journal is open. `deleteAll()` and imports also zero the free pages
  that other writers have left, at the cost of reading each.
- **Test:** crates/storage/tests/storage/free_pages.rs, and `delete_all_erases_free_pages_of_an_earlier_version`.
