# The application's slow name lookups delayed failovers

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** A failover took 39 s, and `/metrics` did not answer.
- **Cause:** Each `fetch` ran its own lookup in the blocking pool, which the relay's reads share.
- **Fix:** Lookups have their own bounded set of threads, and concurrent requests for a name share one.
- **Test:** `pending_lookups_use_no_thread_of_the_blocking_pool`; the case `slow_fetch_lookups_block_failover`.
