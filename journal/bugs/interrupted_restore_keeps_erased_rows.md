# An interrupted restore kept erased rows

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** A deleted row was still in the bucket after 17 retention windows.
- **Cause:** The restore had staged its copy before the file, and a commit dropped only the pages after the file.
- **Fix:** The entity's next commit zeroes those pages too. The owner also makes such a commit right after a failed replacement, and before it evicts an entity with staged pages. If the owner dies during the replacement and nothing ever calls the entity again, the pages stay: its metadata does not show them.
- **Test:** `the_next_commit_or_a_cleanup_erases_the_pages_of_an_interrupted_replacement`, `the_pages_of_a_failed_import_leave_an_entity_that_gets_no_call`.
