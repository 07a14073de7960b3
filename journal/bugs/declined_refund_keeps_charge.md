# The example cancelled a booking whose refund was declined

- **Found by:** a model that tested the example and had not written it.
- **Symptom:** After one 402, the booking was `cancelled` and still charged. From the code, an outage of about five hours also abandoned a cancellation.
- **Cause:** `#cancelBooking` ignored the refund's result, and relied on a durable call alone.
- **Fix:** A declined refund is repeated. An alarm repeats every unfinished cancellation without a limit.
- **Test:** `a cancellation outlasts declined refunds and the end of its durable call`.
