# The example waited without a message

- **Found by:** a model that tried the example as a new user and had not written it.
- **Symptom:** While its node was down, a click had no visible effect.
- **Cause:** Requests were repeated silently.
- **Fix:** A banner shows while any request has had no result for 2 s.
- **Test:** "a double click cancels one booking, and an offline page says that it waits".
