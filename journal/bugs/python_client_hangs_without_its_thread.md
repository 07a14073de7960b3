# The blocking Python client hung when its thread did not answer

- **Found by:** a model that read the code and had not written it.
- **Symptom:** A call never returned: with a `Decimal` as `timeout_seconds`, in a descendant process that had an ancestor's id, or
  on a second `Client` under gevent.
- **Cause:** An exception at the start of a delivery, or of the event loop, reached no caller. Threads were looked up by process
  id alone.
- **Fix:** Both exceptions are raised in the callers, timeouts are converted to `float`, and the lookup includes a count of forks.
  Still open: under gevent a second open `Client` raises `RuntimeError`, and a `Client` that was used before a `fork` can hang,
  because its greenlet also runs in the child. A native thread was tried: gevent's queues then raised `LoopExit`, and one run
  crashed. A reported failure with an eager task factory did not reproduce on Python 3.12.
- **Test:** The tests of an ancestor's process id, of an exception at the start of a delivery and of an event loop that cannot
  run, in clients/python/tests/test_retries.py.
