# A blocking Python call hung at interpreter shutdown

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A call in the `finally` block of an unfinished generator kept the process from exiting.
- **Cause:** The call waited for the client's daemon thread, which no longer runs once `sys.is_finalizing()`.
- **Fix:** Such a call raises `RuntimeError`, and `close` returns at once. Over HTTP/1.1, 3 of 6 runs still hung while they printed
  the traceback, apparently on the import lock, which httpcore takes in every request if `sniffio` is missing. With that
  dependency, 0 of 24 did.
- **Test:** `test_a_call_at_interpreter_shutdown_fails`.
