# A client's copies stopped the change feed on a slow object store

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** At 2.5 MiB/s, `pindb changes` never got a page that one plain request got in 11 s. 0.3.0 passed.
- **Cause:** An earlier fix kept all copies running, and each fetched the same 48 MiB.
- **Fix:** A copy of a feed request replaces the previous copy, as in 0.3.0, unless the earlier attempts are on silent nodes. A
  follower also [asks for smaller pages](feed_page_never_arrives_over_slow_link.md) after a timeout.
- **Test:** `a_copy_of_a_feed_request_replaces_the_previous_copy`, in all three clients.
