# The check of read-only requests refused the change feed

- **Found by:** the clients' tests.
- **Symptom:** Every client's read of the feed got 403.
- **Cause:** The clients send `POST /v1/changes` as read-only, and the new list of reading routes lacked it.
- **Fix:** It is on that list.
- **Test:** "the change feed reports a flight's commits and events".
