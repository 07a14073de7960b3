# Downloads prevented the copy of a call that a proxy had sent to a paused node

- **Found by:** a model that tested the clients' copies of calls and had not written them.
- **Symptom:** Behind HAProxy in `mode http`, a small write to a paused backend timed out while the client's downloads filled the link.
  This was a regression from 0.3.0, caused by [the rule for queued responses](copies_starve_concurrent_downloads.md).
- **Cause:** Only a prompt answer to a ping allowed a copy, and a saturated link gives none.
- **Fix:** The backlog no longer holds back the copy once a request that was sent after the attempt's timeout has been answered on the same
  connection. A response that was merely queued would have started before that. All three clients have the rule.
- **Rejected:** Accepting a late answer to a ping. h2 writes it before the responses that it has queued, so it says nothing about those.
- **Cost:** The copy waits for a later request's round trip on the saturated link.
- **Replaced:** That rule still waited if no later request ended. [One rule for copies](../client-copies.md) now ignores the backlog.
- **Test:** `a call is copied while downloads fill its link`, in clients/conformance.
