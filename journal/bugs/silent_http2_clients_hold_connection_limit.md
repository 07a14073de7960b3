# Silent HTTP/2 clients held the connection limit

- **Found by:** a model that tested memory use and had not written the code.
- **Symptom:** After one refused connection, silent connections were never closed and every new client was refused.
- **Cause:** An eviction ended the pings, and the graceful shutdown of `h2` waits for the client without a timeout.
- **Fix:** The pings continue, and a closing connection without requests ends after 2 s without traffic. An evicted connection whose first request is incomplete is closed at once.
- **Test:** `silent_http2_connections_do_not_keep_new_clients_out`.
