# Aborting another request's `fetch` cancels an operation of the caller

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A Worker request aborted the previous search through a module-level controller, and then failed with 500.
- **Cause:** An operation was cancelled by its id in the running session, and each request counts its ids from the start.
- **Fix:** `createCanceller` binds the id to its session, and cancels in a turn of that session. Body reads and pipes use it too.
- **Test:** "a request that aborts the fetch of another request keeps its own operations" in `worker.test.ts`.
