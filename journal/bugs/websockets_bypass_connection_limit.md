# WebSockets were not counted as connections

- **Found by:** a model that tested memory use and had not written the code.
- **Symptom:** WebSockets took every file descriptor, so `accept` and `fetch` failed.
- **Cause:** The limit counted tasks, and a connection's task ends with its upgrade. Connections to owners were not counted.
- **Fix:** The stream holds a permit, and so does each connection to an owner. WebSockets get seven eighths of the limit and then 429, because they are never evicted.
- **Test:** `sockets_count_as_connections_and_leave_some_for_requests`.
