# Unsent pongs had no bound

- **Found by:** a model that tested memory use and had not written the code.
- **Symptom:** A client that sent pings and read nothing added 200 MiB a second.
- **Cause:** tungstenite queued every pong and went on reading.
- **Fix:** The reader waits while 16 pings are unanswered, and a blocked pong starts the stall timer.
- **Test:** `unanswered_pings_stop_the_reader`.
