# Calls that waited for a failover ran in a shuffled order

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** Calls that reached one node 30 ms apart, on different connections, ran in any order.
- **Cause:** They were woken in order, but resumed on several event loops, which raced.
- **Tried:** Waking a call once the earlier ones on other event loops had been sent. That cost two thread wake-ups per call, so the
  ordering ended after 500 ms, and a second change of the route bypassed it. Of 500 waiting calls on a loaded machine, 50 ran before their
  predecessor in 1 of 2 runs.
- **Fix:** One task polls an entity's waiting calls itself, always the earliest whose route has changed. The 500 calls ran in order in
  3 of 3 runs. Each routed call costs two more allocations. New calls are not held back, and a call without a key that is in flight to
  an owner is not ordered against the waiting ones. Requests that are proxied over HTTP, such as libSQL's, are only woken in order.
- **Test:** `calls_resume_in_order_while_the_event_loop_of_some_is_blocked` and
  `earlier_calls_go_first_again_if_the_route_changes_while_calls_resume` in crates/cluster.
