# The socket of a rolled-back handshake stayed listed

- **Found by:** a model that tested the entity runtime and had not written the code.
- **Symptom:** While another handshake was pending, `getWebSockets()` returned the socket with a null attachment.
- **Cause:** The rollback undid the attachment, but not the record of the handshakes that may still return the socket.
- **Fix:** That record is part of the transaction, so the socket is unlisted once the accepting handler is answered.
- **Test:** `socket_of_a_rolled_back_handshake_is_not_listed_during_another_handshake`; the case `failed_handshake_lists_socket_without_attachment`.
