# A move left gaps in a WebSocket stream

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** Before the close of a planned move, a client received later messages without earlier ones.
- **Cause:** Once its partition had closed, the output gate dropped each waiting output that had no commit of its own, and still released later ones.
- **Fix:** The gate checks for the close when an output enters it. An output that precedes the close is released with its proof. No commit follows the close, so the dropped outputs are the last ones.
- **Test:** `closing_a_partition_leaves_no_gap_in_the_messages_of_a_socket`; the case `move_drops_messages_within_websocket_stream`.
