# A burst of large forwarded replies lost some of them

- **Found by:** a model that tested the HTTP API and had not written it.
- **Symptom:** Committed calls got no answer until their deadline.
- **Cause:** A reply that did not fit into the connection's 128 MiB send queue was discarded, and the connection stayed open.
- **Fix:** Replies to forwarded calls wait for space, and count toward the memory for requests meanwhile. Any reply may fill the
  queue to 256 MiB, and past that the connection closes, so its requester fails at once.
- **Test:** `a_large_reply_waits_until_an_earlier_one_to_its_node_is_written` and `a_reply_is_queued_or_closes_the_connection`;
  the case `forwarded_replies_dropped_in_burst`.
