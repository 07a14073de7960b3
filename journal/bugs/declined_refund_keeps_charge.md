# The example cancelled a booking whose refund was declined

- **Found by:** a model that tested the example and had not written it.
- **Symptom:** After one 402, the booking was `cancelled` and still charged.
- **Cause:** `#cancelBooking` ignored the refund's result.
- **Fix:** A declined refund is repeated. The booking stays `cancelling` meanwhile.
- **Test:** `a cancellation outlasts declined refunds and the end of its durable call`.
