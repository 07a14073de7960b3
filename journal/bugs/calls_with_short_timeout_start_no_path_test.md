# Calls with a short timeout start no path test

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With a timeout of 500 ms, all calls failed for 5.2 s after a path failure. No release had this bug.
- **Cause:** Only a call's timer started a path test, and it first fired after the send deadline.
- **Fix:** A new call also starts a test that is due. The outage now lasts 1.4 s.
- **Test:** "a call with a short timeout starts a path test" in clients/conformance.
