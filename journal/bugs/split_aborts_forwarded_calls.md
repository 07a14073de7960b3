# A split aborted forwarded calls

- **Found by:** a model that tested moves and splits and had not written them.
- **Symptom:** With sites 120 ms apart, 24 to 35 of 500 calls without an idempotency key got 503 with the outcome `unknown`, although their healthy owner ran them.
- **Cause:** The forwarding node took any change of the route for the loss of the owner, including a new epoch on the same node.
- **Fix:** It keeps waiting for the reply while the route names the same node.
- **Test:** `a_new_epoch_on_the_same_node_is_no_owner_change`.
