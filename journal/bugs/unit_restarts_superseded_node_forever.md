# Two machines with one node id superseded each other without end

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** Each node exited about 16 times in 45 s.
- **Cause:** The supervisor restarted the superseded process, which then was the later one.
- **Fix:** That process exits with status 3, which the unit does not restart. For other supervisors it writes `superseded.json`, and starts again only if its successor's port refuses connections.
- **Test:** `a_superseded_node_starts_again_only_after_its_successor_has_stopped`; the case `unit_restarts_superseded_node_forever`.
