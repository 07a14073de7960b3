# A client's copies starve its concurrent uploads

- **Found by:** a model that tested the clients' fixes and had not written them.
- **Symptom:** Of 40 concurrent calls of 100 KB over 2 Mbit/s, 4 and 9 timed out in two runs, which sent 7.6 MB each. Without copies, all end in 16 to 17 s
  and send 4.0 MB. So they did in two runs with 0.3.0's client, nodes and defaults, so this is a regression. Only the Python client was run.
- **Cause:** `transfer_deadline` assumes 32 KiB/s for each upload and ignores the others, so copies start after 3 s and share the link. Why 0.3.0
  uploads no copies here was not investigated.
- **Fix:** None. The fix of [copies_starve_slow_upload](copies_starve_slow_upload.md) covers only a single upload, and nothing else was tried. A higher
  `attempt_timeout` avoids it.
- **Left to try:** In all three clients, compute `transfer_deadline` from the bytes of all unanswered attempts. By itself, that would extend
  [large_body_waits_for_paused_node](large_body_waits_for_paused_node.md) to small calls, so fix both together.
- **Test:** The case `copies_starve_concurrent_uploads`, an expected failure.
