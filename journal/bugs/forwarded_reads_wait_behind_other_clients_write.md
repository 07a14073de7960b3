# Forwarded reads waited behind another client's write

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** While a restarted step delayed one write, the reads of all clients of the same forwarding node timed out.
- **Cause:** 62eff903 compared client ids, and all requests of a forwarding node, or of the Worker, have one.
- **Fix:** A request states whether its client id covers many connections. Those reads do not wait, and a forwarded batch keeps its call order.
- **Test:** `read_does_not_wait_for_a_delayed_write_of_its_forwarding_node`
- **Cost:** During the delay, a forwarded read outside a batch can overtake an unanswered write of its connection.
