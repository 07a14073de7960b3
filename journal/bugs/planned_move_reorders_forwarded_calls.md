# A planned move reordered the calls of one connection

- **Found by:** a model that checked its record of clients' requests and had not written the code.
- **Symptom:** One HTTP/2 connection sent calls without keys through another node. In four moves, 20 were stored after later ones, and all got 200.
- **Cause:** A call without a key must await the former owner's `not_owner`. It held back later calls only until it had been polled, so those reached the new owner first.
- **Fix:** Later calls also wait for that reply, if the former owner still runs.
- **Test:** `a_later_call_waits_for_a_running_former_owner_to_refuse_an_earlier_one` in crates/cluster/src/route_waiters/tests.rs.
- **Cost:** After a move, an entity's calls through that node wait for one round trip to the former owner, and for at most 1 s if that stalls.
