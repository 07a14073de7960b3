# A disconnect among concurrent requests misses the Worker's signal

- **Found by:** a model that reran a case of the Worker's signal under load.
- **Symptom:** With 16 concurrent clients, `request.signal` did not abort for 4% to 13% of the disconnects during a streamed response.
- **Cause:** The instance was idle between its last turn and the driver's call of `waitForAbort`. The likely effect, which was not traced, is that a new instance without listeners received that call.
- **Fix:** `fetch` starts the wait in the turn that sends the response, and a cancelled stream aborts the signal in its own turn.
- **Test:** `concurrent disconnects during streamed responses each abort the Worker's signal`, which meets the race by repetition
