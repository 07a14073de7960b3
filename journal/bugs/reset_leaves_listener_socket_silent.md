# A reset left a socket with listeners open and silent

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** After a constraint violation, a subscriber of a socket from `server.accept()` got neither messages nor a close frame.
- **Cause:** The rollback reset the instance, and only the client's next message closed such a socket.
- **Fix:** Such a socket keeps an instance whose fields are restored. Every end of the instance closes it with 1012.
- **Test:** `socket_with_listeners_survives_a_restoration_and_closes_with_its_instance`.
