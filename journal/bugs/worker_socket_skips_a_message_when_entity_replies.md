# The Worker's last messages to an entity were lost

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** After the Worker had sent 200 messages, closed and responded, one in the middle and those after 5 s were missing, and the entity saw 1011.
- **Cause:** The entity's reply could not be delivered to the ended invocation, which cancelled the opposite direction and put its rest under one timeout.
- **Fix:** An ended invocation discards its input, and the timeout covers only the wait for a frame.
- **Test:** `tests/applications/worker-streams.test.ts`: "the messages that the Worker sends before its end all reach the entity".
