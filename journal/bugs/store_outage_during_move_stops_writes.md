# An outage of the object store during a move stops writes (open)

- **Found by:** the model that fixed [the reads](store_outage_during_move_stops_reads.md).
- **Symptom:** Writes, calls that are not read-only, [all calls of JavaScript](former_owner_rejects_shared_promise.md), and WebSockets of the moving partition get 503 until the store returns. So do its reads if the successor
  fails or refuses, or if the outage begins after the owner has stopped waiting for it.
- **Cause:** The release fixes the epoch's last batch, and the claim's put has an unknown outcome. So the former owner cannot commit, and a commit of the successor
  would be lost if that put had failed.
- **Tried:** Serving before the epoch record covered one of three puts, and [was reverted](pending_record_fails_writes_of_drain.md). A fix needs a manifest
  that names both logs before the close.
- **Test:** the case `store_outage_during_move_stops_writes`.
