# Under gevent, a closed Python client's event loop still ran

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** `asyncio.run` raised `RuntimeError` directly after the only blocking client was closed.
- **Cause:** Since clients share a loop under gevent, `close` waited only for the client's coroutine.
- **Fix:** `close` returns once the loop has stopped or has another client.
- **Test:** `test_closing_the_last_client_stops_the_event_loop_under_gevent` in clients/python/tests/test_retries.py.
