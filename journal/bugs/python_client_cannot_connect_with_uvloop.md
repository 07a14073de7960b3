# The Python client could not connect on uvloop

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** Every call failed with `connection_failed`.
- **Cause:** uvloop lacks `happy_eyeballs_delay`.
- **Fix:** Only asyncio's own loops get the parameter. On others, a host's addresses are tried in turn.
- **Test:** `test_a_call_succeeds_on_uvloop`; the case `python_client_cannot_connect_with_uvloop`.
