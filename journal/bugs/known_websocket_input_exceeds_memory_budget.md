# Incoming WebSocket messages were not charged

- **Found by:** a model that tested memory use and had not written the code.
- **Symptom:** 100 unfinished messages of 20 MiB held 2,054 MiB with a budget of 768 MiB.
- **Cause:** Only a complete message was charged, and only once its entity admitted it.
- **Fix:** A message above 16 KiB is charged before its buffer grows, until its handler has ended. One that does not fit or that stalls closes its socket with 1013.
- **Test:** `unfinished_message_is_charged_until_it_stalls`, `invalid_and_oversized_frames_fail_with_their_codes`.
