# Calls wait for a replaced owner beside an isolated standby

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With a paused owner and an isolated standby, calls with a timeout of 1.5 s failed for 4 s after the failover. No release had this bug.
- **Cause:** Lookups left the standby only for a call that was 2 s old.
- **Fix:** They also leave it once the silent owner has not responded for 1 s, whatever the age of the call.
- **Test:** "short calls find the successor of a silent owner whose standby is isolated" in clients/conformance.
