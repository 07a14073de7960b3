# A client's copies starve its concurrent uploads

- **Found by:** a model that tested the clients' fixes and had not written them.
- **Symptom:** Of 40 concurrent calls of 100 KB over 2 Mbit/s, 4 and 9 timed out in two runs, which sent 7.6 MB each. Without copies, all end in 16 to 17 s
  and send 4.0 MB. So they did in two runs with 0.3.0's client, nodes and defaults, so this is a regression. Only the Python client was run.
- **Cause:** `transfer_deadline` assumes 32 KiB/s for each upload and ignores the others, so copies start after 3 s and share the link. Why 0.3.0
  uploads no copies here was not investigated.
- **Fix:** In all three clients, bodies of over 4 KiB get the time that all unanswered ones need together. The rate is half that of the
  latest successful one, and at least 32 KiB/s, so that a busy client on a fast link still copies early.
- **Cost:** Before any such success, or with slow methods, a burst of such bodies to an isolated node that answers pings is copied after up to 20 s of 30 s,
  unless a lookup finds a new owner.
- **Test:** `no_copy_is_sent_during_the_upload_time_of_concurrent_bodies`, in all three clients.
