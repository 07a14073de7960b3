# Copies starved concurrent downloads

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** 6 to 13 of 80 concurrent reads of 40 KB timed out over a link that carries them all in 20 of their 30 s. This was a
  regression from 0.3.0.
- **Cause:** An attempt whose response was queued behind others counted as overdue after 3 s. Its copy went over a new connection, and took
  a share of the link.
- **Fix:** If the connection has received over 64 KiB ([later 4 KiB](copies_starve_late_downloads.md)) since the attempt was sent and is still receiving, the client first sends a ping. Its
  answer waits in the same queue, so only a prompt one allows the copy. All three clients have the rule.
- **Rejected:** Counting any data on the connection as progress. A busy client would then never copy a call that its node has lost.
- **Cost:** On a busy connection, a copy starts about 0.1 s later. While the link stays saturated, or the client or node is too busy to
  handle a ping in 150 ms, only silence or a new owner causes one, or [a later request that is answered first](download_blocks_copy_behind_proxy.md).
- **Test:** `a_response_that_is_queued_behind_others_is_not_copied` and `a_call_is_copied_beside_downloads_that_are_not_queued`, in all three clients.
