# A long payment outage abandoned a cancellation

- **Found by:** a model that tested the example and had not written it.
- **Symptom:** After the outage, the booking stayed `cancelling`, charged and with its seat.
- **Cause:** A durable call is abandoned after 20 resumptions without a new step, whatever its `maxAttempts`.
- **Fix:** An alarm repeats every unfinished cancellation without a limit.
- **Test:** `a cancellation outlasts declined refunds and the end of its durable call`.
