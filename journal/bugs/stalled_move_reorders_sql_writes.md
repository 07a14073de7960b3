# A stalled move reordered SQL writes without a key

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** Of 30 inserts that waited on the former owner, number 2 was stored after number 29.
- **Cause:** Each retry first ran the batch as a read, whose refusal waited for a quorum round. Meanwhile the batch was not among the calls that wait for the route.
- **Fix:** The batch stays among them during the read, and a route change ends the read.
- **Test:** `sql_writes_without_a_key_keep_their_order_on_a_former_owner`.
