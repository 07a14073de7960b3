# With a short retention, a deletion after a move refuses the name's requests (open)

- **Found by:** a model that checked a record of clients' requests and had not written the code.
- **Symptom:** A name was deleted, written, moved, written and deleted again. All its requests then got 503 for about 10 s. Version 0.3.0 and the default retention pass.
- **Cause:** `finish_deletion` discards the deleted database if the name's key store is not cached. The keys are then read from a commit that is not archived yet.
- **Fix:** Not attempted, since it was found too late to test a fix. Keeping the database until the key store is restored should avoid the wait.
- **Test:** The case `deletion_after_move_refuses_requests`, an expected failure.
