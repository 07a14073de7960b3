# The example never finished cancelling a flight of an unknown site

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** The booking stayed `cancelling`, and its alarm ran every 10 s.
- **Cause:** Calls to such a name always fail with `bad_request`, and the saga repeated every error.
- **Fix:** That error declines the reservation at once, and the release skips it for a leg that has no ticket.
- **Test:** "a booking of a flight that cannot exist is refused or cancelled".
