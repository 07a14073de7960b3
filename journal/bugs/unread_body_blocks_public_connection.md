# An unread request body blocked its connection

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** After the Worker had refused an upload of 400 KB without reading it, the next request on that HTTP/1.1 connection waited for minutes. Over HTTP/2, the connection's other bodies timed out.
- **Cause:** JavaScript owned the body, so only a garbage collection released it.
- **Fix:** The server takes the body back when the code and the response have ended. A first version let the response's `Bytes` own the guard, and deadlocked: h2 drops them under the lock that dropping a request's body takes.
- **Test:** The two tests of an unread body in tests/applications/worker-connections.test.ts.
