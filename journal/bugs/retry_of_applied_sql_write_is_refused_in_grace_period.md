# The retry of an applied SQL write was refused in a grace period

- **Found by:** a model that reviewed the previous fixes and had not written them.
- **Symptom:** A keyed write restarted a long step, and its retry got 503 instead of the stored result.
- **Cause:** The wait was decided from the statements alone, before the key was looked up.
- **Fix:** A batch whose key is stored does not wait.
- **Test:** `retry_and_read_transaction_succeed_in_a_grace_period`
- **Cost:** A second key lookup for a keyed write that meets a running handler of a shared instance.
