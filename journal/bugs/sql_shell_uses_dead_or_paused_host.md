# The SQL shell used dead and paused hosts

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With one of two hosts down, half of the statements failed or hung. `pindb entity export`, `import`, `restore` and `fork` could hang too.
- **Cause:** These requests went to a random host outside the connection pool, which records failures, and the shell kept that host for every retry.
- **Fix:** `send_until_accepted` probes `/readyz` through the pool before each attempt if there are several hosts, and the shell builds each attempt anew. That costs one round trip.
- **Test:** `a_streamed_request_avoids_dead_and_paused_hosts`; the case `sql_shell_uses_dead_or_paused_host`.
