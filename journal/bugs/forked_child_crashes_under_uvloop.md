# A forked child of a blocking Python client crashed under uvloop

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** The child died of SIGSEGV at its exit.
- **Cause:** The client's private thread took its loop from the application's policy, and libuv joins its missing threads in a child.
- **Fix:** That thread always runs a `SelectorEventLoop`.
- **Test:** `test_the_blocking_client_ignores_the_event_loop_policy`.
