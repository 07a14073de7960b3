# The copies of long calls take the tokens of a waiting retry

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Behind a load balancer, a write beside 2,400 long polls was never retried after one 503.
- **Cause:** The copy of an overdue call took a token although a retry was waiting for it.
- **Fix:** Such a copy gets a token only if no retry waits.
- **Test:** "copies take no token while a retry waits" in clients/conformance.
