# Two tabs of the example overwrote each other's guest

- **Found by:** a model that tried the example as a new user and had not written it.
- **Symptom:** A booking showed under the other tab's name, and was gone after a reload although its seat stayed sold. A second name was replaced by the first.
- **Cause:** The browser had one stored guest.
- **Fix:** Each guest has a key of its own, a booking uses the guest with the typed name, and the list has all guests' bookings.
- **Test:** "two tabs keep both guests and their bookings".
