# The example charged another price than it had quoted

- **Found by:** a model that tried the example as a new user and had not written it.
- **Symptom:** After `setFare`, a button that said €89.00 charged €249.00.
- **Cause:** A leg named no price, and the ticket took the current one.
- **Fix:** A leg has `priceCents`, and the booking is cancelled with `price_changed` before any payment. Without the field, any price is accepted.
- **Test:** "the page announces a taken seat, and refuses a changed price".
