# A very long name is retried behind a proxy

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A call with a name of 20 KB through an HTTP/2 proxy failed only at its timeout.
- **Cause:** The proxy resets the stream of such a head, which a client takes for a connection failure.
- **Fix:** The clients refuse a request whose path, key and `traceparent` exceed 8 KiB together. The longest valid class, name and key need under 3 KiB.
- **Test:** "a name or a key that no proxy would pass is refused at once" in clients/conformance.
