# A double click in the example cancelled two bookings

- **Found by:** a model that tried the example as a new user and had not written it.
- **Symptom:** Both of two bookings were cancelled.
- **Cause:** The first row vanished, so the second moved under the pointer.
- **Fix:** A cancelled row stays, with a disabled button.
- **Test:** "a double click cancels one booking, and an offline page says that it waits".
