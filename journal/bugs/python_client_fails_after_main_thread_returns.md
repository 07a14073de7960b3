# The Python client failed after the main thread had returned

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** Other threads could no longer connect to a host name.
- **Cause:** Names were resolved in a `ThreadPoolExecutor`, which Python shuts down then.
- **Fix:** Each lookup gets a daemon thread. Where Python starts no more threads, it blocks the client's event loop.
- **Test:** `test_a_host_name_is_resolved_after_the_main_thread_has_returned`; the case
  `python_client_fails_after_main_thread_returns`.
