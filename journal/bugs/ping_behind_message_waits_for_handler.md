# A ping behind a second message waits for the handler

- **Found by:** the model that fixed `websocket_ping_waits_for_handler`.
- **Symptom:** The pong follows the reply of the first message's handler.
- **Cause:** For backpressure, the second message is not read until that handler has finished, and the ping follows it in the TCP stream.
- **Fix:** A socket reads about 1 MiB of messages ahead, while less than a quarter of the request share is in use. Past that, backpressure holds back
  pings too, since they are in the same stream.
- **Test:** `ping_behind_further_messages_is_answered_while_a_message_handler_waits` and `read_ahead_is_charged_and_bounded_and_keeps_the_order`.
