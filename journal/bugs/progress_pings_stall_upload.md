# Pings inside a body stalled its upload

- **Found by:** a model that tested the clients' copies of calls and had not written them.
- **Symptom:** Beside downloads that fill the link, a 2 MB call of the Python or TypeScript client took 21 s instead of 3 s, and timed out
  with an 11 s method. This was a regression from 0.3.0, caused by [the fix for a paused node](large_body_waits_behind_load_balancer.md).
- **Cause:** The clients wrote a ping after every 32 KiB. The node's h2 reads nothing after a ping until its output buffer has room for the answer.
- **Fix:** They write one ping before a body, and only if the connection has no other unanswered upload. If nothing arrives after that
  ping for 4 s, the call is copied. The monitor's pings follow only 100 ms of silence, as before.
- **Cost:** Behind a TCP load balancer, a large call again waits up to 20 s for a node that pauses after it has answered that ping.
- **Not tried:** The Rust client's rule that a prompt answer to a later ping ends the upload. It would cover a pause after the upload.
- **Test:** `no_ping_is_written_inside_a_body_that_fits_the_window`, in both clients. The Python client's
  `a_large_body_is_copied_from_a_node_that_pauses_after_the_upload` is an expected failure.
