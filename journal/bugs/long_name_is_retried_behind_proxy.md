# A very long name is retried behind a proxy

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A call with a name of 20 KB through an HTTP/2 proxy failed only at its timeout.
- **Cause:** The proxy resets the stream of such a head, which a client takes for a connection failure.
- **Fix:** The clients refuse a path of over 8 KiB. The longest valid class and name need under 2 KiB.
- **Test:** "a name that no proxy would pass is refused at once" in clients/conformance.
