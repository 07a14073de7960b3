# A planned move preceded the last commit of background work

- **Found by:** the model that fixed `refused_write_stays_in_durable_object_fields`, through a test that then failed.
- **Symptom:** The last write and message of a WebSocket handler or of `waitUntil` were sometimes dropped by a planned move.
- **Cause:** The work released the drain in its last turn, before that turn's commit.
- **Fix:** The drain is released after the turn.
- **Test:** `deploy_and_move_wait_for_handlers_whose_events_are_answered`, which fails without the fix only if the move wins that race.
