# The example listed the wrong seats after a reload

- **Found by:** a model that tried the example as a new user and had not written it.
- **Symptom:** A reload just after a booking or a cancellation showed the earlier list until the next reload.
- **Cause:** The list was one stale read of a view, and the pending request was stored nowhere.
- **Fix:** The page stores each request before it sends it, repeats one of the last minute at its start, and reads each booking itself.
- **Test:** "a reloaded page finishes its booking and its cancellation".
