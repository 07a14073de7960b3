# An export during a failover got the default timeout

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** An export without `Pindb-Timeout-Ms` got 504 after `http.default_timeout_ms` if its first attempt had not reached the owner.
- **Cause:** A node that repeats a request sets that header to the remaining time, and the owner applied it to the export's preparation.
- **Fix:** A repeated export gets the header only if the client sent it. The default timeout still limits the wait for an owner.
- **Test:** `a_repeated_export_gets_a_timeout_only_if_it_had_one` in crates/api/src/routes/owner_routes.rs.
