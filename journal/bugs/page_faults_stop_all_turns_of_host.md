# Turns that waited for pages stopped every turn of their host

- **Found by:** a model that tested overload control and had not written it.
- **Symptom:** With the object store at 1 s, calls to 512 large, uncached databases made a write to a cached entity time out, and `/readyz` answer 503.
- **Cause:** A turn that waits for a page keeps its thread, and the scheduler starts no slice while `host.max_threads` are blocked. Nothing limited the share of such turns.
- **Fix:** An entity whose database lacks pages needs a permit for each slice, of which there are three quarters of `host.max_threads`. Without one, its jobs are deferred as during a restore: they keep their order, expire without running, and do not count as queue delay. A large commit that waits for the log's throughput takes such a permit too, or is refused. A blocked turn also holds its isolate, so an instance with a permit is not placed in the last free one, and waits behind all others.
- **Rejected:** Failing the page fault past the limit needs no prediction. But it refuses calls that the host can serve in time, and ends instances in the middle of a call.
- **Cost:** 384 entities instead of 512 can wait for pages at once. Past that, a partly cached database waits even if its next turn would need no other page.
- **Test:** `turns_that_wait_for_pages_leave_threads_for_cached_entities` and `turns_that_wait_for_pages_leave_an_isolate_to_cached_entities`.
