# The change feed made no progress over a slow link

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** At 4 Mbit/s, `pindb changes` timed out on the same page of 16 MiB in every run.
- **Cause:** Followers always asked for a full page.
- **Fix:** After a timeout a follower asks for one change, and doubles the limit with each page. The costs: each oversized page
  wastes one timeout, and a follower reports an unresponsive cluster after two timeouts instead of one.
- **Test:** `a_follower_requests_small_pages_after_a_timeout`, in all three clients.
