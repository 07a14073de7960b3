# A burst of redirects disabled the `fetch` pool for three minutes

- **Found by:** a model that tested the memory budget and had not written it.
- **Symptom:** After 200 concurrent redirected fetches, each request to a server in constant use opened a connection. It was a regression of [the pool's quota](idle_fetch_connections_exceed_memory_budget.md).
- **Cause:** A redirect cannot leave the pool, so an overfilled pool refused every request, since any of them might be redirected.
- **Fix:** A server keeps using its connections until one of its own redirects adds a connection to an overfilled pool. Never refusing it would let a URL shortener fill the pool without bound.
- **Test:** `an_overfilled_pool_refuses_only_the_servers_whose_redirects_add_connections` in crates/javascript/src/host/fetch/pool_quota.rs, and the seeded model beside it.
- **Cost:** Each pooled server can add the redirects of its concurrent requests to an overfilled pool once.
