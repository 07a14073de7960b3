# Long calls take the path tests of short ones

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** After a path failure, a short write beside 300 long polls failed after 9 s. No release had this bug.
- **Cause:** A long poll took the one path test of each second, and a test has a result only when its method returns.
- **Fix:** Each method has its own path test a second. A separate request was rejected: the standby answers a lookup itself, and a token may allow no other request that it forwards.
- **Limit:** That left [the calls of one method](long_calls_take_the_path_tests_of_their_method.md), whose fix replaced this one.
- **Test:** "long calls do not delay the test of a failed path" in clients/conformance.
