# A call from an entity passed the hold of an empty class

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** An unforced deploy edited or removed a class while another entity's call created its first entity, which then refused every call.
- **Cause:** Only requests with a call depth of 0 waited for the hold. New WebSockets and stale reads did not wait either, and a concurrent deploy replaced the hold.
- **Fix:** Every request waits, an open WebSocket counts as work in progress, and each deploy has its own hold. A deploy fails if a running host has not confirmed its hold.
- **Cost:** A running call of the held class that calls that class again fails the deploy after 4 s.
- **Test:** `a_stalled_deployment_holds_calls_from_entities_and_fails_once_its_hold_has_ended` in tests/end_to_end/deployments/faults.rs. The WebSockets and the concurrent holds have none.
