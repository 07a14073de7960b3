# Copies starved downloads that started late or ran slowly

- **Found by:** a model that tested the clients' copies of calls and had not written them.
- **Symptom:** 5 to 51 of 80 concurrent reads of 40 KB timed out if their method took 3 s, on a link that carries them in 20 s. Reads also
  timed out on a link of 16 KB/s. This was a regression from 0.3.0, which [an earlier fix](copies_starve_concurrent_downloads.md) missed.
- **Cause:** That fix held copies back only after 64 KiB had arrived. Copies that were sent earlier kept running on a new connection, and
  their responses took half of the link.
- **Fix:** The threshold is 4 KiB. A request with copies also checks its oldest attempt at each lookup interval. If that attempt is not
  stalled, its connection has received over 4 KiB since the last check, and data has arrived after a ping's timeout, the copies without a
  response are cancelled. All three clients have the rule.
- **Rejected:** Cancelling the other attempts when a 2xx status arrives. Socket buffers delay the status by seconds, so the client still
  downloaded 1.09 to 1.36 times the results, and in one run of three 29 reads failed. With the fix the ratio is 1.0.
- **Cost:** At most about one more ping per second on a busy connection with copied calls. While the link stays saturated, a call that its
  node has lost also loses its copy, and gets another when the backlog ends or a later call overtakes it. A copy's response that is already in a socket buffer is still downloaded.
- **Test:** `a_backlog_cancels_the_copies_that_were_sent_before_it` and `a_queued_response_is_not_copied_on_a_link_of_…`, in all three clients.
