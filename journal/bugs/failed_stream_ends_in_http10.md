# A failed stream looked complete in HTTP/1.0

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** The client got a prefix of the body and an ordinary close. Reverse proxies use HTTP/1.0.
- **Cause:** Such a body has no framing.
- **Fix:** Its socket has a linger time of 0 until an orderly shutdown, so a failure or a killed process resets it.
- **Test:** `in HTTP/1.0, only a complete stream ends with an ordinary close` in tests/applications/worker-connections.test.ts.
