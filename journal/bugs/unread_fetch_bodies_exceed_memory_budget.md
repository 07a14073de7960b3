# Unread `fetch` responses exceeded the memory budget

- **Found by:** a model that tested the public listener and had not written it.
- **Symptom:** `(await fetch(url)).ok` left a socket and 0.2 MB of buffers for each call, until the node passed its budget by half.
- **Cause:** Only a garbage collection or the timeout closed a streamed response. The collector did not see its buffers, and the request share did not count
  them.
- **Fix:** An isolate collects garbage once its open responses have doubled and grown by 8. A response is charged 384 KiB once its reader falls behind, and is
  dropped after 2 s unread while there is no space for another. A charge alone would have refused the application's calls for memory that only garbage held. A
  charge for every streamed response would have limited slow event streams, which hold little.
- **Cost:** Code that drops its responses pays for a collection every 8 requests. An HTTP/2 response has a window of 256 KiB instead of 2 MiB, which limits its
  bytes per round trip.
- **Test:** `responses_that_are_dropped_unread_are_closed_without_heap_growth` and the test after it in crates/javascript/tests/javascript/fetch.rs.
