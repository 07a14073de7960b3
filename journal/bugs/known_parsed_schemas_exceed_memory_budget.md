# Parsed schemas were outside the memory budget

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** 160 entities with a large view each took 1.25 GB with a budget of 768 MiB.
- **Cause:** The pool bounded idle connections only by their number.
- **Fix:** Idle connections with schemas above 128 KiB share an eighth of `host.cache_mib`. An interactive transaction's schema counts
  toward the request share.
- **Test:** `idle_connections_hold_large_schemas_only_up_to_an_eighth_of_the_cache` in crates/storage/src/sqlite/pool.rs; the case `known_parsed_schemas_exceed_memory_budget`.
