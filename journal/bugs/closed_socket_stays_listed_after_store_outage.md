# A socket that closed during an outage of the object store stayed listed

- **Found by:** a model that tested the system's limits and had not written it.
- **Symptom:** If a client closed the socket of an evicted entity while the object store failed, `webSocketClose` never ran, and `getWebSockets()` listed the socket until the entity moved.
- **Cause:** A close has no responder, so a failed restore dropped it. A failed reservation or start of the turn removed the socket, but dropped the event too, and so did a refused commit of the handler.
- **Fix:** After a transient error in any of these, unless the handler has had an effect, the close is repeated every second. After a permanent one, the socket is removed. A transient error of a reservation also no longer counts towards an alarm's backoff.
- **Remains:** A handler that fails after its first turn is not repeated, since its socket is gone by then.
- **Cost:** During an outage, an entity with such a close attempts one restore a second.
- **Test:** `a_close_whose_restore_fails_is_repeated_or_removes_its_socket`, `a_close_whose_commit_is_refused_is_repeated` and `a_close_whose_reservation_cannot_read_pages_is_repeated`.
