# A burst of redirects disabled the `fetch` pool for three minutes

- **Found by:** a model that tested the memory budget and had not written it.
- **Symptom:** After 200 concurrent redirected fetches, each request to a server in constant use opened a connection. It was a regression of [the pool's quota](idle_fetch_connections_exceed_memory_budget.md).
- **Cause:** A redirect cannot leave the pool, so an overfilled pool refused every request, since any of them might be redirected.
- **Fix:** None yet. d65a8e49 refused only the servers whose own redirects had added a connection. It was undone, because four bursts then left about 970 of 1,024 file descriptors in the pool, and fetches failed.
- **Test:** The case of this name, which is expected to fail.
