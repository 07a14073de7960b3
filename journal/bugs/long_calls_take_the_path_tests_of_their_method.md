# Long calls take the path tests of their method

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** After a path failure, a short call beside 300 long polls of the same method failed. No release had this bug.
- **Cause:** A path test was one of the application's calls, and had a result only when its method returned.
- **Fix:** [A path test is a request of its own](../path-tests.md), which the owner answers at once.
- **Cost:** A node of 0.5.0 ignores `probe_owner`, so a client goes around an overloaded owner of such a cluster after 1 s without a response.
- **Test:** "long calls do not delay the test of a failed path" in clients/conformance, and `a_lookup_with_a_probe_names_only_an_owner_that_answers`.
