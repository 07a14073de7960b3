# Failed timers delayed later messages

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** Behind 400 failing timers, each message waited for about 32 s.
- **Cause:** All due retries returned to the receiver's queue at once, and each failure costs three round trips.
- **Fix:** A receiver has one retry in its queue, and up to 64 while they succeed. See [messages.md](../messages.md#retries-of-timers).
- **Test:** `failed_timers_neither_delay_a_message_nor_create_their_receiver_and_then_run_once`
