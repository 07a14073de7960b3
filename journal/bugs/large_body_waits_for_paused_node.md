# A large call waits 20 s for a paused forwarding node

- **Found by:** a model that tested the clients' fixes and had not written them.
- **Symptom:** With direct routing off and one of five nodes paused, 6 and 3 of 25 calls with 1 MB bodies timed out in two runs. Their method takes 11 s.
  With 0.3.0's client and nodes all succeeded in both runs, so this is a regression. Only the Python client was run; the other two have the same rule.
- **Cause:** The fix of [copies_starve_slow_upload](copies_starve_slow_upload.md) ignores a node's silence until `transfer_deadline`, even on a fast link.
- **Fix:** A ping waits behind the body, but the handshake of a new connection does not. All three clients now reconnect to the node of
  a large upload, and copy the call once that fails. The case's 25 calls then succeed.
- **Cost:** By the timers, the copy starts after about 6 s, against 0.3 s in 0.3.0: a silent connection is kept for 2 s, and a handshake has 3 s.
  A link whose queue exceeds 3 s can cause a needless copy.
- **Rejected:** Taking another node's prompt ping as proof of a free link. The socket buffer of the uploading connection delays only its own pings.
- **Fixed later, in part:** [Through a load balancer the handshake succeeds](large_body_waits_behind_load_balancer.md).
- **Test:** `a_large_body_is_copied_once_its_node_fails_a_handshake`, in all three clients.
