# Blocked log output stopped a host without a failover

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** The host's entities answered 503 for as long as standard error blocked.
- **Cause:** The event loop wrote log lines itself, while the lease thread went on sending heartbeats.
- **Fix:** A node queues its lines for a writer thread, and drops them if the queue is full. A panic or an exit waits at most 5 s for standard error.
- **Test:** `a_node_serves_while_its_standard_error_blocks`; the case `blocked_log_output_prevents_failover`.
