# A second blocking Python client failed under gevent

- **Found by:** it was a known issue in the README.
- **Symptom:** Under gevent, a second open `Client` raised `RuntimeError`, and one that was used before a `fork` could hang.
- **Cause:** gevent's threads are greenlets of one native thread, which can run one event loop. A greenlet also survives a fork, so
  the child read from its parent's sockets. If pindb was imported before gevent's patches, a call also waited on a native queue.
- **Fix:** A client shares another client's loop if that runs in its native thread, and the loop ends with its last client. Under
  gevent, the loop's selector never returns in a forked child. The queue class is looked up at each call. An asyncio loop of the
  application still cannot run in the same native thread.
- **Test:** The two tests under gevent in clients/python/tests/test_retries.py.
