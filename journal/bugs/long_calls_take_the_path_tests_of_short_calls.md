# Long calls take the path tests of short ones

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** After a path failure, a short write beside 300 long polls failed after 9 s. No release had this bug.
- **Cause:** A long poll took the one path test of each second, and a test has a result only when its method returns.
- **Fix:** Each method has its own path test a second. A separate request was rejected: the standby answers a lookup itself, and a token may allow no other request that it forwards.
- **Limit:** Long calls can still take the tests of short calls of the same method.
- **Test:** "long calls do not take the path test of another method" in clients/conformance.
