# A large call waits 20 s for a paused forwarding node

- **Found by:** a model that tested the clients' fixes and had not written them.
- **Symptom:** With direct routing off and one of five nodes paused, 6 and 3 of 25 calls with 1 MB bodies timed out in two runs. Their method takes 11 s.
  With 0.3.0's client and nodes all succeeded in both runs, so this is a regression. Only the Python client was run; the other two have the same rule.
- **Cause:** The fix of [copies_starve_slow_upload](copies_starve_slow_upload.md) ignores a node's silence until `transfer_deadline`, even on a fast link.
- **Fix:** None. It was found shortly before the release, and no fix was tried.
- **Left to try:** Treat the node as stalled once it stays silent while another node answers a ping promptly, which shows that the link is not full.
- **Test:** The case `large_body_waits_for_paused_node`, an expected failure.
