# A deploy dropped a running WebSocket handler

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** A `DurableObject`'s handler stopped at an `await`, and its client got neither a reply nor a close.
- **Cause:** Its event is answered at once, and deploys and moves waited only for unanswered events.
- **Fix:** They also wait for the promises of such handlers, of listeners and of `waitUntil`, while the instance has an
  unfinished operation.
- **Test:** `deploy_and_move_wait_for_handlers_whose_events_are_answered` in crates/javascript.
