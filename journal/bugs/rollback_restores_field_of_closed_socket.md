# A rollback undid the handling of a close event

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** `webSocketClose` decremented a counter and failed. The counter was then 1 without a socket.
- **Cause:** The rollback restored primitive fields, although the socket stays closed.
- **Fix:** Such a turn is not restored, like one that clears a timer. Later events reach a new instance.
- **Test:** `rollback_does_not_restore_the_fields_from_before_the_close_of_a_web_socket`.
