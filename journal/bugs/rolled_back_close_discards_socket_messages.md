# A rolled-back `close()` left its socket unusable

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** The socket stayed open, but its messages were discarded.
- **Cause:** The handle's `hasSentClose` was outside the transaction.
- **Fix:** An undo log covers it, and a read-only call does not set it.
- **Test:** `change_of_a_socket_that_does_not_commit_has_no_effect`; the case `rolled_back_close_discards_socket_messages`.
