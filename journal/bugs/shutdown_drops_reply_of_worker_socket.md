# A shutdown dropped the replies of the Worker's WebSockets

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** The socket closed with 1012 without the reply to a message that the entity applied.
- **Cause:** Only the API's forwarded sockets waited for replies.
- **Fix:** The listener sends the shutdown's close frame to the owner, which waits for the handlers, and forwards the output for up to 10 s. The Worker's own socket first waits for its listeners, and then closes its sockets to entities in that way.
- **Test:** `tests/applications/worker-streams.test.ts`: "a node that shuts down sends the replies of the Worker's WebSockets first".
